# Regression: a gateway's slow exit made a restart invent a train

Found by model-run outside testing, in 9 of 10 immediate restarts.

## Cause

[The ring in which writes are spoilt](../modbus-kernel-queues.md) took 67 to 122 ms to free, before a parent could see the exit. We had measured that, and wrongly thought that any restart breaks a watch anyway.

## Fix

A child shares the gateway's memory and holds none of its files. It ends after the gateway, and so does that waiting. If both are killed at once, or Linux is older than 5.9, the exit is still slow.

## Test

`a_killed_gateway_leaves_the_slow_freeing_of_its_memory_to_a_child_that_holds_no_file` in `crates/lockstep/tests/field/modbus`.
