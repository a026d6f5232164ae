# New: after a dropped connection, a head showed Red and Green

Found by model-run outside testing. 0.4.0 has it too.

A device with single writes dropped its connection, went to its fail-safe state, and accepted the next at once. Green was on beside its Red for about 115 ms, 5 to 9 times in 12 drops.

## Cause

The link connected again within the request, and sent it anew, so the lamps never learned of it. [We had thought](n-coil-lit-beside-the-watchdogs.md) that 100 ms without a write would always come first.

## Fix

A device that has ever answered twice on one connection does not close after each answer. After it has closed a connection, a head that takes several writes begins again with its other coils before one is lit. [At first all heads did so at once.](n-recycled-connection-starves-a-device.md)
To do that for all devices would light no coil on those that close after each answer. A restart of such a device within 100 ms cannot be seen.

## Cost

Each drop costs such a device up to a round of writes. One that never takes all of a head's writes on one connection leaves it dark.

## Test

`no_coil_goes_on_beside_one_that_a_device_lit_when_it_dropped_its_connection` in `crates/lockstep/tests/field/modbus/recovery.rs`.
