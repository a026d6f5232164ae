# W5: a Green outlasted its age limit, or the gateway, on a Modbus device that answered

Found by model-run outside testing of 0.4.0. Slow reads and old answers that pass for new were known (K15).

## How it showed, and why

| Trigger | Seen | Cause |
|---|---|---|
| One unit's answers did not fit | Another unit's Green stayed on for good | The shared connection was closed, and each cycle began with the same write. |
| 150 ms of silence, with two units | Green 500 ms past its limit | A silent unit was barred for a second, from safe writes too. |
| SIGTERM, and one "busy" | Green, and exit 0 | One round of writes. |
| Packets dropped for 0.5 s | A Red lamp went Green, after that value's limit | The abandoned write stayed in the socket, since only a later request would have reset it. |
| Quick and slow writes on one device | Green up to 390 ms late | A round was taken to be the quicker of the last two writes, times the requests. |

Behind them all, a lamp stopped counting as lit when its safe value was *planned*.

## Fix

- A head is lit from when an unsafe value is sent until the safe one is acknowledged. Its writes go first. If they fail until its time is nearly up, it gets the safe value.
- No request, write or read, is begun or waited for into the time of those writes.
- A silent unit is asked after all others, one unit in a cycle. How often depends on whether it is lit, and it is not rationed while nobody else answers.
- An answer that is well framed never closes the connection. The connection is reset by the clock: after 250 ms with no fitting answer, or before an unsafe value
  that may still be in the socket is too old.
- Each request is timed by itself, and writes that change something are timed apart from repeats.
- A gateway that ends runs the same cycle for up to 3 s, or twice `answer_ms`, and exits 1 if that was not enough.
- After any request that went unanswered, the unit's next answer of that kind is not believed, and a read then pauses for one answer's time. Before, that held only
  for reads, and only once a lease had run out: within it, the answer about one address was latched as another's.

## What was weighed

- A reset at every abandoned write lets one dead unit cut the others off, and lets the safe value overtake the abandoned one on a new connection. An answer to any later
  request proves that the write has left the socket, so the reset is seldom needed. After one, nothing counts as acknowledged for `answer_ms`, or 250 ms if that is longer.
- While a lamp was lit, a handshake first got only 100 ms, so that a lost one would soon be repeated. Model-run outside testing of the fix kept a Green on for good with a device
  120 ms away. It now gets 250 ms, and every fourth a second.
- At first the safe write was itself cut short near the deadline, and sent again on a new connection. On two starved cores that wrote Red three times in place of once.
- The test of slow relays first measured when the last fell, and tried again if that was late, which excused a late gateway along with a busy machine. It now judges each
  decision by the time of the write before it, which no stall can move. Writing it showed that the rewrites after two new connections passed for quick changes.
- A change that was once slow would hold its lamps at Red for ever, since a Red lamp is never timed again. Such times are forgotten once they have held a lamp for a second.

## A device that is suddenly slow

Nothing can pass a request on a serial line, so one that was slower than any in the last second or two delayed the safe value by the difference. We had turned down an allowance for it, since lamps
would then fall at each takeover. That bought progress with safety. Every value must now outlast one answer of `answer_ms`, which is the whole time-out of 250 ms unless the map says otherwise.

The allowance is kept only for heads whose writes succeed. For a dead unit's lamp it would hold back the others' repeats, and slow their scans, for a quarter of a second.

Holding reads back in that time, in place of dropping the lamp, would invent trains, and the safe write itself may be the slow one.

## Not fixed

A device may fall behind by more than `answer_ms` in all, as when every request is suddenly slow. No default can cover that: one read and one write of 250 ms each already take the whole default age limit, and each
further write adds as much. A map can give a larger figure. `known_issues.rs` beside the tests shows it. A serial gateway that keeps old answers for ever, and so stays one behind, is not noticed if all
answers have one shape.

We worked through two rules that allow `answer_ms` for every request, and built neither. As a refusal, it needs a limit of 720 ms above the planned age for one write, and 10 s for forty. Taking only what the limit leaves would pass
that test, whose limit is 1,000, but gains nothing at the default one. It would also drop lamps at every change, on a railway that has raised its limit to ride those out.

## Cost

Every Modbus lamp falls `answer_ms` earlier, and 30 ms earlier still on a device with several units. After each time-out, one more request. A dead unit with a lamp takes up to a fifth of its connection's time.

We counted the trials in which a lamp on a quick device fell, in local runs with default settings, on 32 cores at a load of 150 to 250. One lamp was on its sensor's controller, which was the one killed or switched.
The other was on a neighbour, behind a `pre`, with an estimated age of 149 ms. The gateway with `answer_ms` 1 ran beside the default one, in the same runs.

| Trial | Near lamp | Far lamp | Either, with `answer_ms` 1 | Either, before the allowance |
|---|---|---|---|---|
| 2 s of calm | 0 of 30 | 0 of 30 | 0 of 30 | 0 of 30 |
| Restart, no standby | 0 of 10 | 1 of 10 | 0 of 10 | 0 of 10 |
| Takeover | 0 of 40 | 3 of 40 | 0 of 40 | 0 of 40 |
| `switch` | 0 of 20 | 1 of 20 | 0 of 20 | 0 of 20 |

Each fall lasted 10 to 190 ms. Under the 33 faults of a trial of `chaos --trains`, lamps blinked 28 to 41 times, against 6 to 9 without the allowance or with a limit of 750. On a device with two units, model-run outside testing saw 1 to 4 falls in 20 s with no fault. We saw none in three runs of a minute. The manual's example starts and lights its lamp.

So 0.4.0's "200 ms to spare" [no longer keeps a Modbus lamp](n-answer-ms-takes-the-spare-time.md), and nothing can keep both that and the limit. A lamp that is lit at an age of 250 ms is lit until 500 if its safe write is the slow one, and a lamp that is to ride out
a gap of 200 ms from an age of 149 must be lit at 349. A higher default limit would only rename the late Green, and a lower default allowance would bring it back. Only the user knows whether the railway or the device has the time to give.

## Tests

`crates/lockstep/tests/field/modbus/units.rs`, and `timing.rs` and `slow_writes.rs` beside it. Those that judge how the gateway times a device run with the default `answer_ms`, and with 1, since the allowance could hide their faults.
Those of silent connections count time in the reads of a second, sound device, which stand still when the machine does. So each try must hold.

`a_safe_value_that_is_slow_at_the_last_moment_is_waited_for` passed if any of six tries kept its connection. It now judges four waits, each of which must hold.

## Closed

The mechanism and the tests above were replaced by [the fixed cycle](../modbus-cycle.md). What is left is a limit: a device that is slower than its map says cannot be hurried. What does hold is tested by `a_device_that_is_suddenly_slower_than_its_map_says_is_sent_the_safe_value_before_the_limit` in `crates/host/modbus/tests/simulation`.
