# K60: On a device with one connection, a takeover kept a lamp out

Found by model-run outside testing. Two controllers had lamps on the device, and one was taken over. Its lamp stayed out while the leads were split, and `status` was healthy.

## Cause

The gateway that still led a lamp kept the only connection, and the other was turned away for good.

## Fix

A gateway that has been turned away for a second, while it leads a lamp there and the other gateway vouches for another, tells its controllers that it serves none of that device's lamps. Their other instances then lack less, and take the leads back.
A device that is dead for both gateways moves no lead, since neither vouches. Devices with no inputs and several controllers' outputs now have a heartbeat even if each unit has only one.

We argued two other ways. Taking turns at the connection needs proof that the device takes only one, or every short outage would leave an ordinary device with a hundred new connections a second. A column that declares the limit helps only those who know of it.

The lamp is out for that second and a takeover. Controllers with different homes lose it again whenever a lead goes home, so the manual asks for one home.

## Test

`split_leads_come_together_again_on_a_device_that_takes_one_connection` in `crates/lockstep/tests/field/modbus`.
