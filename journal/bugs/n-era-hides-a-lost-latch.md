# New: after a new era, a train whose tick was lost passed for logged

Found by model-run outside testing. 0.4.0 lost such a train with no new era.

## How it showed

Only the home's driver reported a train. The home latched it, and died before that was committed. The standby made the tick anew, as clear, and died too. The recorders restarted, and the home led again. The train was never latched, in 3 of 3 runs.

## Cause

A boot trusted the tick in its last receipt if the log had that tick, and its own instance had written the log last. But a new era commits each log again under an epoch of the home's.

## Fix

An instance with a standby goes only by [the times that the log gives its trains](w12-trains-latched-twice.md).

## Cost

The log has no time for a gap. If such an instance restarts, or an era opens, between a gap's substitute and its receipt, that is latched once more.

## Test

`a_new_era_does_not_pass_the_standbys_tick_for_the_one_that_had_the_homes_train`, in `crates/testing/sim/tests/watches`, failed before.
