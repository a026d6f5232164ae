# New: a slow host makes a move repeat trains from after the staging

Open. Found by model-run outside testing. The new home's supervisor was paused for 3.4 s during a move, while all drivers reported a train every 30 ms. 8 to 45 logged trains were latched again at the change's tick, in 3 of 3 runs.

## Cause

The new home had missed its receipts. By reading, it then boots with gaps, so it doubts none of its trains, and names them to the standby. That takes over, and latches them as new.

Any other slow host makes the old hosts' times [uncertain by its delay](n-slow-survey-hides-a-train.md). By reading, that repeats each train since the staging that was shorter than the delay.

## Why it is open

No fix was tried. Without a receipt or a sure time, the new host cannot tell these trains from ones that only its own driver saw, and to drop those would be worse.

## Test

`a_new_home_that_misses_the_last_steps_repeats_no_logged_train`, in `crates/lockstep/tests/field/slow_moves.rs`, is expected to fail.

## Since then

[Counting trains](../counted-trains.md) closed this. The marks are in the plan's opening, so a host needs no last step. No test of it is expected to fail any more.
