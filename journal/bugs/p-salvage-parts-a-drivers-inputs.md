# Regression: a salvage parted one driver's inputs

Found by model-run outside testing of the fix for [K112](k112-salvage-plays-old-readings.md). No release had it.

## How it showed

One driver scanned a track of the line and a siding that shared no signal with it. A salvage cut the line back by 20 s, and left the siding whole. After the restore the siding was Red for 21 s.

## Cause

The salvage's regions knew wires, and not [ties](../what-shares-a-tick.md). The restore checks only the ties that it adds.

## Fix

A cut also takes the regions that are tied to its own. To join all ties would have been simpler, but a controller's inputs may have two drivers and be hours apart, and those hours would have been lost.
So a tie counts only between columns that ended within 150 ticks of each other, and old readings are still looked for along wires alone.

No plan says which driver has which input. So two drivers of one controller that were in step are cut together too, as in 0.5.0.

## Test

`a_salvage_cuts_one_drivers_inputs_together_and_spares_what_is_not_tied` in `crates/lockstep/tests/cluster/histories.rs`.
