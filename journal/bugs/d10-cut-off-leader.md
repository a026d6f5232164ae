# D10: a leader that was cut off from its neighbours or its feeder was never replaced

Known before, as K25. Model-run outside testing of 0.4.0 showed it on five hosts: streams stood until a `switch` by hand.

## Cause

The recorders judged a leader by its beats and its drivers alone.

## Fix

A leader that stands still [probes](../../docs/internals/takeover.md#probes) its neighbours and its feeder, and so does its standby if any is silent. The one that misses fewer leads.

| Also thought of | Why not |
|---|---|
| Hand over after any long stall, with a back-off | One dead controller stalls hundreds, and all would change hands. |
| Only the standby probes | It hears a neighbour that merely stands still, and so looks better. |
| The supervisors compare their media's links | The simulator could not check it, and it misses a paused feeder. |

Stored plans fix the cells, and a neighbour with no standby has none to answer in. So the answer is eight bytes at the end of its link cells, which have room but for a long catch-up. The
note's new byte came from its count of inputs, and a standby is now told its era, without which it cannot read those cells.

At first a file's feeder echoed every challenge. Those few more writes at each start moved the simulator's random draws, and a test in `alarms.rs` no longer set its case up.

## Cost

Such a takeover takes 2.5 to 4 s. Until then, inputs of a silent feeder have their safe values. A controller that stands still writes its neighbours twice a second.

## Tests

`crates/testing/sim/tests/cuts.rs`. Five of its six tests fail without the comparison, and the other guards against handing over in vain.
