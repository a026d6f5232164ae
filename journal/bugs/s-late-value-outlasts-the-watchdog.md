# A value that was older than planned let a dead gateway's Green outlast the limit

Model-run outside testing found four ways to a planned age that was too low: a trunk, an added link, [slow scans](q-slow-scans-outlast-the-watchdog.md), and a second gateway's scans. Each time, a killed gateway's Green lasted longer than the limit.
We had mended each estimate in turn. But a planned age is no bound, and any stream is late in a takeover.

## Cause

A gateway repeated a Green until its value had only the margin left, which is 140 ms for a usual device. Each repeat gave the lamp 300 ms more from the watchdog. Only the check of the map, by the planned age, stood against that.

## Fix

A unit is written only while the real ages of its lit lamps leave time for an answer and the watchdog. Otherwise its writes wait, and the late lamps fall when something can wait no longer. [The decision](../modbus-real-ages.md) has the options, the measurements and the cost.

The first form let any gateway that had just begun to lead leave a late lamp alone for half of the watchdog's time. Model-run outside testing restarted a gateway beside a late stream, and its other lamps' writes kept the last one's Green lit for 555 ms.
The older wait of a lease had the same fault. Now only a lamp that the other host has had is left alone, and the unit's writes then wait from a lease after that host's last heartbeat, whatever the plan says.

## Tests

`late_values.rs` in `crates/host/modbus/tests/simulation`, and `no_green_is_written_that_the_watchdog_could_not_put_out_in_time` in `crates/lockstep/tests/field/modbus`.

## What is left

If late lamps of one unit take two writes, the first feeds the watchdog for the second, and the gateway may die between them. To avoid that, both would have to fall before they are late, and so at every takeover, or the gateway would have to leave the whole unit to its watchdog at each stall.
`a_unit_keeps_the_limit_although_its_gateway_dies_between_two_writes_that_put_lamps_out` is expected to fail.

While a unit's leads are split, the other gateway's rescue [still goes by the planned age](../modbus-second-death.md#real-ages).

`a_green_never_outlives_its_time_behind_one_request_that_is_suddenly_slow_on_a_serial_line` failed once at a load of 260, by its older demand, in the case whose margin is longer than its watchdog. By reading, the test's own driver and the gateway each take an allowance for
a frozen clock off the same value, from different proofs, and the test leaves them only 2 ms to differ. We did not confirm that.

[One write for all of a unit's lamps](../modbus-one-write.md) has since removed the cause, and these tests with it.
