# New: a move dropped the trains that its new host had seen

Found by reading, and then shown on real processes. 0.4.0 [lost all trains of a move](w7-trains-lost-in-a-move.md).

## How it showed

A change moved a standby, with no fault. Its old and its new driver both reported 400 trains, 12 ms apart, and the old one did so 80 ms later. 1 to 7 were never latched, in 4 of 4 changes.
If only the new driver saw them, all between the staging and the mark were lost, about 120.

## Cause

The receipt that closes the new host's first gap also settled its trains up to the mark. The old hosts had answered the survey before their drivers reported the same ones.

## Fix

The verdict on a clear input says how long ago the old hosts last had its safe value. The new host raises its driver's train anew if that came over 100 ms later.

That time is known only to within the survey's length. Every train gets the safe end of it. We first gave older ones the other, which [hid trains](n-slow-survey-hides-a-train.md).

None was then lost or repeated in 9 changes with the late driver, nor in 18 with only the new one.

## Cost

A move waits for one more scan of the new host's driver, if that has had none since the mark.

## What is left

An old host's driver [counts only until the survey](n-move-drops-the-old-hosts-last-trains.md).

## Tests

`a_train_that_only_the_next_homes_driver_has_seen_before_a_move_is_latched` and the next, in `crates/lockstep/tests/field/moves.rs`, failed before. The one in `crates/core/protocol/src/field/handover.rs` covers a slow survey.
