# K159: a longer route was taken for a queue

Model-run outside testing of 0.5.0 found it, with the script `longer_route_throttles_for_a_minute`. After a failover to a route that is 35 ms longer each way, streams ran at 35 Hz for a minute, and lamps fell.

**Cause.** A link took any round trip above the quickest of the last minute for a queue, and paused that long between frames. It never checked that pausing helped.

**Fix.** A link whose round trips are steady tries its full pace for 2 s. A route stays as it is, and becomes the new base. A queue grows or overflows, and the link then pauses as before, with no further trial until it has met no queue for 30 s.

We swept 18 bottlenecks, with queues of 45 to 2,000 ms and a calm load of 55 to 85%, and took the rate in the 20 s after a burst had drained.

| Version | Lowest rate | Cases with a backlog of over 8 rows |
|---|---|---|
| no trials, as before | 49 Hz | 2 |
| trials again and again, with a wait that doubles from 2 s | 40 Hz | 13 |
| one trial for each queue | 44 Hz | 8 |
| the same with a memory of 30 s, and none while the round trips rise or fall | 49 Hz | 5 |

We had guessed that a growing queue would not pass for steady. Its first three round trips did, when repeats began again 10 s after the burst.

**Cost.** A real queue may get one trial, and so one more backlog. A longer route that loses an eighth of its frames, or comes within 30 s of a failed trial, is still taken for a queue.

**Not chosen.** To take the quickest round trip of a second of pausing for the empty path. Pausing can itself settle at a steady queue, and the base would then creep up to the full buffer.

**Test:** `a_longer_route_is_not_taken_for_a_queue`. The test of a queue that feeds itself is unchanged.

**K4 and K6.** This pacing is not behind [K4](k4-audit-repeats-its-transfers.md), whose transfers do not go through the media. It cannot by itself explain the pause of 3 s at a site's return either, since a link pauses for 200 ms at most. We have not reproduced that one.
