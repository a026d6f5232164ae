# New: a silent Modbus connection was kept while its Greens grew too old

Found by model-run outside testing of the fix for [the wait after connecting](n-connect-wait-leaves-green.md), which caused it. No release has it.

With two units, `answer_ms` 1000, `connect_wait_ms` 50 and a limit of 1400, a connection fell silent. A new one would have worked, and the Green stayed on for over 3 s.

## Cause

Any wait, however short, kept the connection for twice `answer_ms`.

## Fix

It is replaced after 250 ms if that and the wait fit in `answer_ms`, and is kept for a second `answer_ms` only if the wait is longer than one. The same case now takes up to 359 ms.

A longer wait still leaves the lamps of a silent connection to the device's watchdog, as it does those of a dropped one. With a wait of 900 ms the Green lasts 1,964 ms, and lasted 1,225 when every connection was given up after 250.
We kept the longer time, since without it a sound device whose answer is within `answer_ms` leaves a Green on.

## Test

`a_silent_connection_is_soon_replaced_if_the_wait_after_connecting_is_short` in `crates/lockstep/tests/field/modbus/recovery.rs`. The one after it is expected to fail.

## Closed

The mechanism and the tests above were replaced by [the fixed cycle](../modbus-cycle.md). The margin counts the silence and the wait. Test: `a_dropped_or_silent_connection_leaves_no_green_on_through_the_wait_after_connecting` in `crates/host/modbus/tests/simulation`.
