# New: a Modbus lamp with `connect_wait_ms` falls at each switch

Found by model-run outside testing. 0.4.0 does not have it.

On a device with only outputs, a wait of 1,500 ms and an age limit of 1,000, the Green was off for 0.9 s at each of 6 switches. The standby's gateway connects only once it leads, and the check at its start leaves that wait out.
The fall is safe. An input on the device keeps both connections open.

Not tried: to keep an idle connection wherever there is such a wait. A device that takes only one would then shut the leader's gateway out, and the map does not say how many it takes.

Test, expected to fail: `a_switch_blinks_no_lamp_on_a_device_that_needs_a_wait_after_connecting`, in `crates/lockstep/tests/field/modbus/known_issues.rs`.

## Closed

The mechanism and the tests above were replaced by [the fixed cycle](../modbus-cycle.md). The limit must cover the standby's wait too, or the map is refused. The test has its old name, in `deadlines.rs`.
