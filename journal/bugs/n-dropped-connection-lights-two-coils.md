# New: after a dropped connection, a head showed Red and Green

Found by model-run outside testing. 0.4.0 has it too.

A device with single writes dropped its connection, went to its fail-safe state, and accepted the next at once. Green was on beside its Red for about 115 ms, 5 to 9 times in 12 drops.

## Cause

The link connected again within the request, and sent it anew, so the lamps never learned of it. [We had thought](n-coil-lit-beside-the-watchdogs.md) that 100 ms without a write would always come first.

## Fix

A device that has ever answered twice on one connection does not close after each answer. If it has a head that takes several writes, a closed connection now counts as lost, and every head begins again with its other coils.
To do that for all devices would light no coil on those that close after each answer. A restart of such a device within 100 ms cannot be seen.

## Cost

Each drop costs such a device a cycle, a round of writes and a message. One that closes after every few answers may leave those heads dark.

## Test

`no_coil_goes_on_beside_one_that_a_device_lit_when_it_dropped_its_connection` in `crates/lockstep/tests/field/modbus/recovery.rs`.
