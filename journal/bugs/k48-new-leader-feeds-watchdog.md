# K48: A new leader kept a dead host's Green lit while it waited

Found by model-run outside testing. A Green lasted 532 to 556 ms after its host's death, at a limit of 500.

## Cause

The new leader wrote one lamp and waited for the other's value. Only units with several controllers had the rescue.

## Fix

Every unit with a paired lamp beside another output now has the heartbeat, and a new leader rescues what it has yet to write. The script then gave 345 to 366 ms. More controllers send heartbeats; we did not measure that.

## Test

`a_new_leader_puts_out_a_dead_gateways_lamp_for_which_it_has_no_value` in `crates/lockstep/tests/field/modbus`.
