# New: requests to a dead unit filled a serial line, and kept another's Green on

Found by model-run outside testing. 0.4.0 has it too.

A serial gateway had a time-out of 1 s, with `answer_ms` 1050 and a limit of 1450. One unit died, and a sound one's Green stayed on under a saved Red, at times for over 8 s.

## Cause

A unit is given up after 30 ms, so that the others keep their leases, and was then asked in each cycle. Each request took the line for a whole time-out, and the margin allows for one.

## Fix

A unit that misses on a free line is a *suspect*. Those that miss after it may only be queued, and are asked as before. Each request to a suspect adds `answer_ms` to a backlog, which any later answer clears.
A suspect has a turn only if the others' lit lamps can wait for the backlog and one more time-out, and after its second miss only with no backlog. No value is written that would not outlast the backlog.
In the same case, the Green now goes off within 1,020 ms.

To wait out `answer_ms` would be simpler, but would invent trains on every gateway that serves its units side by side.

## Cost

Only on a device with lamps and several units. A unit that loses two answers in a row, with none from another unit between, may drop its lamps. While others are silent too, it may not be asked for up to twice `answer_ms`, or [half of that with a lit lamp](n-slow-answer-mutes-a-sound-unit.md).
After a long silence of all units, the first request may come `answer_ms` after their return.

## Not fixed

A second unit that dies behind the first looks like one that is queued, and its requests pile up for one `answer_ms`. With time-outs of 500 ms and a limit of 950, the worst of five Greens lasted 1,469 ms, against 4,592 before.
To ask nobody during a backlog would bound that, but not to the one time-out that the margin has. It would also keep the sound units' safe values out of the queue when only one is dead.

A gateway that asks no other unit does not hold a dead one back, so it can delay the lamps of a second gateway on that line.

Two things make a Green that is already late stay on for seconds more. It no longer holds a suspect back, and a silent unit's one request in a turn is nearly always for its first head.
One dead unit is enough for that on a slow line whose queue outlives a connection. The others are asked again after twice their usual answer, which queues half the time-out anew.
Model-run outside testing saw Greens of up to 7.4 s, with answers of 12 or 15 ms and limits of 1400 or 1500. We tried no fix.

## Tests

`a_dead_unit_on_a_serial_line_keeps_no_other_units_green_on` in `crates/lockstep/tests/field/modbus/recovery.rs`. The three after it are expected to fail.

## Closed

The mechanism and the tests above were replaced by [the fixed cycle](../modbus-cycle.md). One request is under way at most, and the margin covers a time-out of every unit. The old maps are refused. Tests: `dead_units_on_a_slow_serial_line_keep_no_other_units_green_on` and the two after it in `crates/host/modbus/tests/simulation`, and `a_map_that_leaves_a_time_open_or_misses_a_deadline_is_refused`.
