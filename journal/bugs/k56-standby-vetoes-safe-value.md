# K56: A standby's gateway vetoed its own safe value

Found by model-run outside testing. After two changes of a safe value, it left the lamp to the watchdog and blamed its machine.

## Cause

The second channel renewed safe values only when it checked a write, so it missed the one between the changes.

## Fix

Both renew them in one call. [Both channels now have one view of the cells](../modbus-one-view.md).

## Test

`a_standbys_gateway_writes_the_safe_value_that_it_has_kept_through_two_changes` in `crates/lockstep/tests/field/modbus`.
