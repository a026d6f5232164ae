# A fixed cycle for Modbus

## Problem

The gateway estimated each device's speed and its hidden queue from recent answers, and gave up requests early to save leases. That mechanism had 34 bug files, of which 13 were regressions. Eleven tests
still failed: dead units kept a sound unit's Green on for 12 s against a limit of 5, lamp writes starved scans, and the default `answer_ms` dropped lamps at takeovers. It read the clock among its socket
calls, so nothing could be simulated.

## Decision

The map declares the times, the cycle is fixed, and a map that misses a deadline is refused. [The internals](../docs/internals/modbus.md) have the rules. These were the choices within that.

| Question | Rejected | Chosen |
|---|---|---|
| After a time-out | Reset the connection each time. It is the simplest, but a dead unit would cost a connection, and its wait, in every cycle. | Reset it when no unit answers any more. |
| A connection drops with a request | Send it again at once, as before. A serial gateway then has two in its queue, and a lost write needs a record of doubts. | Wait for the time-out. A device that closes by habit declares `max_requests`. |
| Heads whose coils are interleaved in one request | Accept them. But a refusal, a move or a standby cuts that request between them. | Refuse them. |
| Lamps of several controllers in one request, with two gateways | Count one write, and let the margin grow when the leads part. The lease could then fail on an accepted map. | Count every other stretch. A device of 20 ms with inputs takes six controllers' lamps. |
| A watchdog that is longer than the age limit | Count it in the margin. One of 300 ms would leave no time for a takeover at the default limit. | Refuse a watchdog that, with the planned age, is over the limit. At first we only warned, and left the age out. |
| A false `answer_ms` | Add the overrun to the margin. A stall of the gateway's own machine would then drop lamps. | Hold lamps safe after three plainly slow cycles. |

## The margin

The first formula ended with *all* writes after the new connection, and 5 ms of slack: 190 ms for four units of 5 and 30 ms. Beginning again with the write that has waited longest leaves one write, and
170 ms. The slack went too, since a connection is allowed a whole answer's time, and a stall with no fault of the device leaves 125 ms unused. The looser formula had hidden real faults, which the random
simulation then found:

| Seed | Late by, ms | Cause |
|---|---|---|
| 4 | 1 | A dead unit's spare slot came both before and after the time-outs on a silent connection. It is now reset as soon as the last sound unit is lost. |
| 470 | 3 | A write in the spare slot was made again ahead of older ones. |
| 835 | 38 | A drop of a new connection made a sound unit silent, and dying units went ahead of it. |
| 2,858 and 7,944 | 15 and 1 | With no lead, a unit with no inputs is asked nothing. Dead units then looked like a dead connection, and were revived ahead of it. |

Before that it had found a livelock (seed 55: heads that waited for a younger value split a write, which raised the margin, which kept them waiting), a reset that came late when the period exceeds the time-out
(675), and a late answer that was taken for an acknowledgement after a drop (1,045). All four random tests now pass 20,000 seeds, in 50 s. Nine removals of a rule each failed one to four of its tests.

## Refusing for a takeover

We meant to refuse every lamp that lacks 200 ms for a takeover. But the generated `line` has a planned age of 246 ms and `junctions` 286, so ordinary devices would be refused on ordinary railways at the
default limit. Such a lamp is named at the start instead, with the limit that would do. Measured with pymodbus 3.17 and two gateways, in debug builds at a load of 45 to 80 on 32 cores:

| Railway, and planned age | Device | Margin | Limit | Switches with a fall | Kills with a fall |
|---|---|---|---|---|---|
| One controller, 129 | 16 heads and 64 inputs; 20 and 60 ms | 140 | 500 | 0 of 20 | 0 of 20 |
| | Four units; 5 and 30 ms | 170 | 500 | 0 of 20 | 0 of 20 |
| `line`, 246 | Four units; 5 and 30 ms | 170 | 500 | 1 of 20 | 0 of 20 |
| | Four controllers' heads; 20 and 60 ms | 180 | 500 | 6 of 20, and 4 of 40 | 0 of 20 |
| | | 180 | 626, as advised | 0 of 40 | |
| | The same; 20 and 30 ms | 150 | 500 | 0 of 40 | |

So the margin's price is paid by railways with old values, until those are fresher. pymodbus serves its two connections side by side, which one serial line would not.

A later check found that warning too weak, since accepted maps dropped lamps at plain switches. With a gateway on each host, a lamp is now refused unless it has 120 ms to spare, which is the median takeover. That refuses all three
rows of `line` at 500 ms, and accepts both devices up to a planned age of 210 ms. Asking for the whole 200 ms would refuse them for any lamp that is one hop from its sensor, at 169 ms. `run` itself only warns there.

The least watchdog had allowed 100 ms for a takeover, since the old gateway writes on for a lease. But a gateway dies with its host, so it is now 200 ms, or what the limit leaves of that down to 120.

## Units that die together

A sound unit's scan could lie among the time-outs, and so end one substitute just before the next. Such a scan is now withheld if its lease has run out already. That lengthens the one substitute by up to a cycle.
Asking the dead units last was no option, since nobody knows them yet.

## A second channel

A checksum over the map's tables would not cover the values, or a wrong index. So the whole loader runs twice, on separately opened drivers, and the second copy decodes the first one's bytes with code of its own.
The two sample one after the other, and may see different ticks. So a veto first makes the write again from new samples, and only half a second of vetoes is a fault.

With the check of writes taken out, a wrong write came within 246 flips of the heap. With it, 20,076 flips in 291 gateways gave no wrong write. Half of the flips were of a word's lowest bit.
Neither the code nor the stack was flipped. Those flips piled up, 200 to a gateway, and a later run of 1,054 gave one dark head. By reading, that takes a bad bit in the same coil's code in both channels; we did not
confirm it. The test now mends each bit after 6 ms, and 5,000 such flips gave no wrong write.

This checks a scan only up to the `field` crate's driver. A bad bit in that driver's table of places could leave an input at its last reading. We built a check for that here, and took it out again: every driver needs it, so it belongs in that crate. Without it, those 5,000 flips made an occupied track read clear, probably in that way. `MODBUS_FLIPS=5000` with `random_bad_bits_clear_no_track` is that run. With [two channels in that driver](two-channels-in-drivers.md), 10,000 flips in 342 gateways gave no false clear.

`scripts/bench-modbus 80` with two devices, three runs each in turn, a debug build against the release's binary: 15 to 18% of a core against 11 to 14, 25 MiB against 17, and a median of 42 to 47 ms from a track to its
coil against 41 to 43. The p99 was 56 to 73 ms against 59 to 64.
