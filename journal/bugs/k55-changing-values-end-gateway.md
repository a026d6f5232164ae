# K55: A large map of changing values ended the gateway

Found by model-run outside testing. With no fault, it exited 1 after 3 to 70 s, and blamed its machine.

## Cause

The channels sampled one after the other, and some controller often saved in between.

## Fix

[Both channels now have one view of the cells](../modbus-one-view.md).

## Test

`values_that_change_during_each_look_at_a_large_map_do_not_end_the_gateway` in `crates/lockstep/tests/field/modbus`.

Its first form paused the gateway at random, and passed on 0.5.0 too. It now has 16 controllers and no pauses, and failed on 0.5.0 in 3 of 3 runs.

It once failed at a load of 180, and the log was lost. Six runs at once on three cores failed five times, waiting for a first lamp or a count. In the two logs that we read, the run's 3,857 streams saved next to nothing, and the gateway neither ended nor blamed its machine. So the test needs more than half a core.
