# K54: A gateway that was held up blamed its machine

Found by model-run outside testing. It exited 1, and after twice a sound host was set aside.

## Cause

The search for a forgotten lamp counted a unit's writes for as long as any head was overdue. It also counted writes that had never left.

## Fix

It counts for each head, from writes that have left, and allows two cycles. A lamp that a bad bit hides is found one cycle later. [Both channels now have one view of the cells](../modbus-one-view.md).

## Test

`a_cycle_that_takes_longer_than_a_value_lasts_does_not_end_the_gateway` in `crates/lockstep/tests/field/modbus`.
