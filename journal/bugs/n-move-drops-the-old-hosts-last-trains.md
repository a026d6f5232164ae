# New: a move drops a train that only the old host's driver reports at its end

Open. Found by reading, and then shown on real processes. Model-run outside testing also showed it with a much earlier train, which waited in the pipe of a paused `lockstep field`.

## Cause

A host that loses an input says what it holds at the survey. Its driver's scans are accepted until the switch, but nobody asks again. The drivers that stay have watched the track by then, so a train is lost only if they all miss it.

## Why it is open

No fix was tried. A second survey would leave the same span after it. The old host would have to refuse scans from the survey on, which breaks its watch and invents a train whenever the attempt is given up.
Or it would have to hand trains to the new plan after its switch, and a host that retires has no link for that.
To count a silent driver as holding a train would invent one whenever an input leaves a dead driver.

## Test

`a_train_that_only_the_old_homes_driver_sees_after_its_ledger_is_read_is_latched`, in `crates/lockstep/tests/field/moves.rs`, is expected to fail.

## Since then

[Counting trains](../counted-trains.md) closed this up to the decision: `change` hears the retiring drivers once more just before that, and tries again if one alone has seen a train. A train that only such a driver sees during the decision itself is still missed. No test of it is expected to fail any more.
It now [waits for a paused driver's pipe](k23-train-in-a-retiring-drivers-pipe.md) too.
