# W8: a held train or failure was lost with whoever held it

The power cut was known before, as K1, and the promise had been narrowed for it. Model-run outside testing of 0.4.0 found the other three.

## How it showed, and why

| Case | Cause |
|---|---|
| A host lost power while its controller stood with a train held. | The alarm was only in memory, and the next boot took a good reading for proof that nothing had passed. |
| A driver was restarted while the run was stopped. | The same. |
| `lockstep field` was restarted on a pipe in which a train waited. | An alarm had its scan's date. Lines of unknown age are dated 0, which every receipt covers. |
| A driver was dead for 2 s in a stall, and the controller then restarted. | The failure was only in the controller's memory, and was not noted at all before it had its log. |

## Fix

A driver that gives an input its first reading raises a *gap*, unless the port shows another driver's scan from within the lease. A gap is held and latched
like a train. Alarms are dated when they are raised. An instance raises a gap for a failure whether or not it leads or has its log, and shows
it in its receipt cell, where its next boot and its driver find it.

[An earlier version](../failed-drivers.md) raised an alarm at every driver's start and invented trains, so three cases are excused: an input's
first tick, a driver that carries its own watch into new ports, and a gap that the other instance has watched through.

The last needed both directions. A standby's gap gets its receipt by the usual question. A leader's driver that came back after 100 to 170 ms would have
been just in time to keep the lead, and then have latched its gap beside a sound standby. So a leader counts a gap as a missing reading for a while
if its standby's watch is whole. Counting a standby's gaps as missing too was dropped on paper: two instances could then lack as many for ever in a stall.

An alarm used to take every tick that its trigger made up, so a test of a move now and then saw two. It now takes one.

Writing alarms to disk would cover a power cut, but not a replaced host, nor the trains that pass while nothing runs.

## Cost

One substituted tick on each input with a safe value after such a break. That includes stopping and starting a run together with its drivers. A scan has about 10 bytes more for each input,
and a cell holds 18 inputs where it held 55. Rust drivers must be built again.

## Tests

The first five in `crates/testing/sim/tests/watches` failed before, and the sixth guards the excuse. `crates/lockstep/tests/field/watches.rs` has the stopped run.
