# K46: A gateway vouched for a unit that it could not reach

Found by model-run outside testing. One host of a pair lost one unit of a device, and its Green there stayed on for good.

## Cause

Any acknowledged write vouched for the whole device.

## Fix

A heartbeat now names the units that it does not count for. That changes the protocol. [The decision](../modbus-vouching.md) has the options.

## Test

`a_unit_that_only_one_gateway_reaches_has_the_others_lamp_put_out_and_no_other_unit_does` in `crates/host/modbus/tests/simulation`.
