# K61: A change put 17 units on one controller

Found by model-run outside testing. A clear track was occupied for good.

## Cause

Seats were counted only when the map was loaded.

## Fix

`seats.rs` counts them from what the map needs, at a start and at a change alike.

## Test

`a_change_that_gives_one_controller_seventeen_units_is_refused_even_after_the_gateways_file_is_lost` in `crates/lockstep/tests/field/modbus`.
