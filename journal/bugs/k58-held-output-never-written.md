# K58: An accepted point machine was never written

Found by model-run outside testing. With a `timeout_ms` of 1,000, its device got no request.

## Cause

A held value must outlast every time-out, and only lamps were checked for their deadlines.

## Fix

Such a map is refused.

## Test

`an_output_that_holds_is_refused_if_it_could_not_be_written_and_else_counts_as_driven` in `crates/lockstep/tests/field/modbus`.
