# K45: A held output kept another host's Green lit

Found by model-run outside testing. One host lost its way to a unit, and its Green stayed on for good, with `status` healthy.

## Cause

Only a lamp with no standby was refused beside a paired output. A held output with none fed the watchdog just as well, and was no reason to rescue.

## Fix

`feeders.rs` has one rule for all outputs of a unit that has a lamp. Under a plan that was not checked, such an output is not written. Such maps are now refused. [The decision](../modbus-vouching.md) has the options.

## Test

`a_lamp_with_no_standby_is_refused_on_a_unit_that_another_host_writes` in `crates/lockstep/tests/field/modbus`.
