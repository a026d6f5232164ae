# New: a move's second attempt forgot the host that had spoilt the first

Found by model-run outside testing of [the fix that caused it](n-slow-host-loses-a-moved-train.md).

## How it showed

A change moved a standby. The old standby's cable was pulled after the staging, and only its driver reported a train. `change` tried again, went on without that host, and the train was in no tick.

## Cause

Only a host that was up and silent counted as holding a train. In the second attempt it was down.

## Fix

`change` remembers which hosts have staged the plan in any attempt, and which inputs they have said will move. Each of those hosts that is not heard in the last survey counts as holding a train.

## What is left

A host that dies during a move costs one marked substitute on each of its inputs that move, although the other instance has watched them. Its driver may live and hold a train, and nobody can ask. We prefer that to a lost train.

## Tests

`a_logged_train_moves_from_a_host_that_falls_silent_and_passes_for_dead`, in `crates/lockstep/tests/field/slow_moves.rs`, failed before. `a_standbys_host_that_dies_as_the_standby_leaves_it_invents_no_train`, in `moves.rs`, passed before and is now expected to fail.

## Since then

[Counting trains](../counted-trains.md) closed this. The driver that stays vouches, so nothing is invented. No test of it is expected to fail any more.
