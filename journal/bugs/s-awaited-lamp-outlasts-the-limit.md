# Open: a lamp that awaits its first value can outlast the limit

A model-run review found this by reading [the last fix](s-late-value-outlasts-the-watchdog.md). Both cases show in the cycle's simulation, where the test sets the lamp's duty.
Model-run outside testing then showed the first on real processes, with a stream that was on time until one stall. Under a limit of 1,000 ms and a watchdog of 300, Green lasted 1,009 to 1,274 ms in five runs, and 1,241 ms with `4187ddea`.
Under the default limit it lasted 503 ms in one run of five, and up to 541 with a watchdog of 230.

## How it showed

1. A host died whose lamp was 1,000 ms later than planned, under a limit that had been raised by as much. The new leader had no value of that lamp for 600 ms, and the dead gateway's Green outlasted the limit by 507 ms.
2. A sole gateway restarted after 200 ms, with the default limit and a watchdog of 300 ms, and had no value of one lamp. That Green outlasted the limit by 91 ms.

The second case is narrower than the review supposed. By the code, a new driver takes the last value in the controller's cell, and a Green that the watchdog has yet to put out is still young. So a stalled stream
alone is put out in time. The cell must lack that value, as it may after the host's own restart.

## Cause

A lamp is `Turn::Awaited` until its first value: for half the limit under a new leader, and for 200 ms under a new driver. The cycle sees `Duty::Leave`, as for a lamp that the other host tends, and its writes of the
unit's other lamps feed the watchdog. A new leader bounds that by the lamp's planned age, and a sole gateway not at all. Neither knows what the lamp shows, or how old that is.

## What was tried

| Attempt | Result |
|---|---|
| Count a lamp as left alone as soon as its instance leads, so that the unit's writes wait from a lease after the last heartbeat. | It mends the first case. But a takeover under a raised limit then blinks a lamp that was on time, when its first value takes 200 ms. |
| Hold a unit's writes while a sole gateway awaits one of its lamps. | The watchdog then puts out the sound neighbours. |
| Give such a lamp its safe value with the first write. | Not run. It would blink any lamp whose value misses a new gateway's first sample. |

None was kept, since each drops sound lamps and there was no time left to try one on real processes. The last is the likeliest for the second case. The first case needs the real age of the dead gateway's values, which its heartbeat could carry.

## Tests

In `late_values.rs` of `crates/host/modbus/tests/simulation`, the two tests whose names end in `of_which_it_has_no_value` are expected to fail. The test before each passes, and shows the same fault without the trigger.
