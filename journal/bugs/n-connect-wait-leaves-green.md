# New: a Green outlasted its limit in the wait after connecting

Found by model-run outside testing.

With `answer_ms` 600, `connect_wait_ms` 2000 and a limit of 1200, one answer took 300 ms. The Green stayed on for 2,252 ms.

## Cause

The gateway gave a connection up after 250 ms, whatever `answer_ms` was, and then had to wait.

## Fix

A connection that costs a wait is kept for `answer_ms`, or twice that if [a dead unit](n-dead-unit-fills-a-serial-line.md) may be asked twice. The safe value follows the slow request on it. The same case now takes 300 ms.

## Cost

Such a connection that is really dead is replaced that much later, [unless the wait is short](n-silent-connection-kept.md).

## Not fixed

If the device drops the connection itself, it takes no write for the wait, and only its watchdog can put a lamp out. To count the wait in each lamp's margin would cover that. We did not, since it would refuse nearly every
map that has the column, at the default limit, for a case in which the device has stopped answering.

## Tests

`an_answer_within_its_time_costs_no_wait_after_connecting` in `crates/lockstep/tests/field/modbus/recovery.rs`. The one after it is expected to fail.

## Closed

The mechanism and the tests above were replaced by [the fixed cycle](../modbus-cycle.md). The margin counts the wait. Test: `a_dropped_or_silent_connection_leaves_no_green_on_through_the_wait_after_connecting` in `crates/host/modbus/tests/simulation`.
