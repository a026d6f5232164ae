# New: after a move, a standby that had been away repeated logged trains

Found by model-run outside testing of [the fix that caused it](n-move-hides-a-standbys-train.md).

## How it showed

A standby's host was cut off or stopped, while its driver ran on. All drivers reported a train on each of 8 tracks, and a `change` then moved the home. When the standby came back, all 8 were latched again.

## Cause

A receipt no longer stood for a train, and nothing took its place. The new home's driver had not watched the tracks then, and the new log had no times. So every old train passed for missed.

## Fix

A host that gains an input takes on the time at which the old hosts last had its safe value, which the verdict already gave. It counts back from its mark, so a slow survey may repeat a train, and hides none.
By reading, a train from before the new machine's boot has no time on its clock, and may still be repeated.

## Test

`a_move_while_the_standbys_host_is_down_repeats_no_logged_train`, in `crates/lockstep/tests/field/moves.rs`, failed before.
