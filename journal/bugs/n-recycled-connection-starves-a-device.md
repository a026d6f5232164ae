# New: a device that closed after every few answers was never lit or read

Found by model-run outside testing of the fix for [a dropped connection](n-dropped-connection-lights-two-coils.md), which caused it. No release has it.

With single writes, four heads of three coils and ten answers a connection, no Green was ever lit, and the track was occupied for the whole run.

## Cause

Each close made all coils unknown and the unit silent. To write them all took more than one connection, so it never ended.

## Fix

Reads and coils that go off are sent again on the new connection, as before. A write that lights a coil of a head of several requests is not, and waits for the head's other coils to go off on the same connection.
That is the rule for a unit whose watchdog may have tripped.

That alone still left heads dark at 3, 4, 7 and 10 answers a connection: all heads had their coils turned off first, and the connection ended before any was lit. A head that must begin again now has its writes in a row.
All were then lit within 430 ms, at each count from the head's size to 14.

## Cost

Such a head is dark for about 250 ms at a change, since the write that met the closed connection is in doubt. A head with more writes than a connection takes stays dark.

## Test

`a_device_that_closes_after_every_few_answers_is_read_and_has_its_heads_lit` in `crates/lockstep/tests/field/modbus/recovery.rs`.
