# K65: A 17th device was accepted, and blinked

Found by model-run outside testing. Its lamp fell 21 times in 8 s with no fault.

## Cause

Its driver had no seat, and so heard no heartbeat.

## Fix

Such a map is refused. Seats that other programs have taken are still not counted.

## Test

`a_seventeenth_device_is_refused_for_a_controller_with_a_gateway_on_each_host` in `crates/lockstep/tests/field/modbus`.
