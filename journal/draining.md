# Draining the reserve, and lighting a lamp again

## The problem

After a stall, lamps stayed near the age limit for a second or two, and [flickered there](where-the-age-goes.md). On a slow rental some were dark for 18 s.

We printed every sensor's phase through a jam of 300 ms at one host. **No other sensor stopped.** Their windows to their own lamps had 12 to 20 rows, and a ride added 8. The lamps' stages made up only their bucket, so about 12 rows stood in a queue.
Even with less patience, and a stage's own queue counted as lead, most sensors took 350 ms to give that up. The last twentieth took 700, since the news came through the queue itself, and a concentrator gives all its readers the age of its oldest row.

Two facts shape every option.

- **A queue does not raise the peak of a stall before it.** The lamp lives on the queue meanwhile. But the age stays near that peak for as long as the queue stands.
- **A queue is what saves the next stall from costing ticks.** So each row that goes sooner is paid for in rate.

## What is built

| Change | Why |
|---|---|
| `youngest` is when a latch was due: the lower envelope of the triggers' times, less the ticks left in the bucket | A late wake used to echo round the cycles, and all sensors skipped for a delay that was made up already. With no noise, 4 latches are patience enough, for 16. |
| It gets back the 2 ms of rounding, the slips, and 7/16 of each link's round trip less 1 ms | An echo made it too early by its flight, so far sensors stayed up to a round trip ahead. Each cell with acknowledgements has two more bytes, for its writer's leg. |
| Once its stage fires, a sensor gives up all but 4 rows of any lead beyond its usual one | That needs no news from anybody. While the stage stands still the sensor rides on, as promised. |
| No reserve takes a sensor over 12 rows ahead of a stream beside it | That one window bounds the queue of a railway that is held under its rate. The planner does not know the age limit, so this fits the default. |
| A fallen lamp needs a tenth of the limit left, or values in time for half the limit | Without the second rule, a lamp whose calm age is near the limit would stay dark for good. |
| The plan gives an echo a twentieth of its route's wait, for a quarter | The tracer found 4.3 ms of dating on a hop, where the plan had 8.5. |

## What each gains

All figures are from [the simulator](small-machine-simulator.md), unless they say otherwise. Each is one run, in which every value equalled the reference and no age was understated. `b8da1573` and `ded282c6` have the tracer and the trial constants.
The small railway is `junctions` with 210 controllers on 21 hosts at three sites.

### After a jam

One host of the small railway receives nothing for 300 ms, and loses its leads. These are the median lamp's greatest ages in each quarter second from then on, in ms. Rows add up, but for the last.

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| Before | 451 | 434 | 395 | 395 | 374 | 303 | 207 |
| `youngest` without slips | 452 | 442 | 426 | 425 | 409 | 383 | 225 |
| A lead of 60 ms needs 2 latches | 451 | 445 | 425 | 422 | 329 | 218 | 217 |
| A stage's own queue counts as lead | 451 | 445 | 425 | 421 | 329 | 228 | 203 |
| With a reserve of 4 | 456 | 472 | 346 | 333 | 193 | 190 | 191 |
| A reserve of 8, due times, and the lead beyond the usual one goes | 437 | 430 | 381 | 225 | 200 | 194 | 194 |

The last row drained to one row, and not to four. When every disk of 6 hosts stands still for 300 ms, no sensor is late, and only the drain can help. A second later the age's p99 is 358 ms without it and 262 with it, from 154.

### Under recorded stalls

This is the small railway for 16 s of the stalls under the release's load. A cell has the rate in Hz, the age's median and p99, and the falls. Rows add up.

| | Seed 2 | Seed 3 |
|---|---|---|
| Before, with a margin to light a lamp | 49.1, 289, 455, 5 | 49.3, 224, 367, 0 |
| Due times | 49.2, 286, 458, 11 | 49.4, 223, 356, 0 |
| A patience of 4, and 3 ms back on each hop | 49.1, 280, 437, 5 | 49.3, 216, 373, 0 |
| A lead of 6 rows over the usual drains to 3 | 49.0, 267, 439, 0 | 49.2, 221, 353, 0 |
| A reserve of 4, 2 ms back, and no fading | 48.9, 262, 441, 2 | 49.3, 219, 367, 0 |

A run that drained from 4 rows to 1, with a patience of 8, gave 47.6 Hz for 48.9 in 14 s of seed 2. So four rows stay. The cap of 12 rows has no figure of its own but that last row.

### Each link's flight

| | Without | With |
|---|---|---|
| A calm country of 400 controllers: age median and p99 | 248, 303 | **237, 280** |
| Its reaction's median and p99 | 141, 194 | **131, 178** |
| It, on a bad rental's stalls: Hz, median, p99 | 47.2, 291, 485 | 46.8, 293, 484 |
| The small railway on lean stalls, two seeds: median | 254; 204 | 219; 203 |
| Sensors of four hosts that are 20 ms apart: their spread | 54 | under 40 |

A fixed gift is unsafe. With 4 ms on each hop and no fading, a time gained on its way round a cycle, and calm running made 48.5 Hz for 49.5. Declared delays would do the same wherever they are too high.

### The margin

These rules were applied afterwards to the same values: the small railway, for four seeds of 18 s on a bad rental's stalls.

| Left of the limit, ms | Or in time for, ms | Falls | Within 250 ms of being lit | Dark lamp-seconds |
|---|---|---|---|---|
| 0 | | 3,136 | 1,816 | 381 |
| 25 | 100 | 2,182 | 862 | 394 |
| **50** | **250** | 1,770 | 455 | 430 |
| 100 | 100 | 1,594 | 286 | 504 |
| 100 | 500 | 1,464 | 162 | 534 |

We first built the last row, and ran it on 63 machines of a bad rental with `cab4e95b`. `junctions` had 3,211 and 2,791 falls for 15,396, but **was dark for 1,500 and 1,437 lamp-seconds for 633**, at 46.2 Hz for 46.7. The runs were minutes apart, so the margin need not explain all of that.

### At full size

These have 640 controllers, and a few calm seconds or 12 s of the lean stalls. The new build also has [bounded time-outs](bounded-stalls.md), so the gain is not all from here. The last three new runs have the smaller margin, and all others the larger.

| | Before: Hz, age median and p99, dark lamp-seconds | After | Planned age |
|---|---|---|---|
| `junctions`, calm | 231, 267 | 218, 253 | |
| `junctions`, seed 1 | 48.2, 269, 422, 6 | 48.6, 263, 413, 5 | 338 |
| `junctions`, seed 2 | | 48.4, 270, 478, 2 | 339 |
| `stations` | 48.0, 336, 599, 309 | 48.5, 308, 527, 9 | 368 |
| `line` | | 48.6, 131, 217, 0 | 233 |

**`junctions` and `stations` miss their p99 of 380 and 420 ms, and still drop lamps.** The plan is 18 to 30% under those p99s, since it allows for a stall of only 35 ms.

On 400 rented machines, `851b4cb5` ran the whole country at 47.5 Hz for 60 s, with 5,074 falls and a median age of 263 ms. Its plan expects 348, where we aimed at 330. That of a quarter of the country expects 328.

## What failed

| Option | Result |
|---|---|
| A bank of 16, which we expected to win back all lost ticks | On a bad rental's stalls, the country made 47.1 and 45.1 Hz for 46.8 and 44.0, and the small railway 46.6 and 43.5 for 46.3 and 43.4. Those runs each deposed over 200 leaders. That is no reason to weaken the promise on timers. |
| Sensors keep 80 ms of lead while over 2% of ticks are being lost | The country gained 1.1 Hz in both seeds, and was dark for 2 to 14 times as long. The small railway gained 0.6 and lost 0.2. |
| Draining to 1 row while under 2% are being lost | No rate was lost on lean stalls, and the median fell by 2 ms at most. It should matter after a single long stall, which we did not try. |
| A `pre` adds 12 ms | It gave the country 0.4 to 0.5 Hz in two seeds, with a p99 of 482 for 484 in one and 875 for 750 in the other. |
| The drain counts on between a stage's bursts | No difference in four seeds. |
| No cadence | The median fell by 0 and 4 ms, and the longest gap of one seed rose from 122 to 142. |
| The core answers its homes directly | Calm ages were 229 and 262 for 220 and 254, since the hubs' rows then needed relays. |

We also guessed that a takeover's slips hid the late sensors for a second. Taking them out of `youngest` changed nothing by itself.

## What stands in the way

The calm `junctions` has 218 ms, where we aimed at 165. The lead over the awaited sensor fell from 31 ms to 16. The hubs' first hop still takes 58, the gatherers' hops 29, waits at the lamp's stage 16, dating 20, and the time that a row shares 13.
The country's oldest calm lamps, at 284 ms, pay 131 for a far commit and two hops, 40 for their own [commit](gate.md#the-second-commit-stays), and 40 for echoes, which no unsynchronised clock can avoid.

A new leader takes its usual lead to be 8 rows more than it first sees, lest it skip for a long path. So it hardly drains for about five seconds, and only keeps level.

**After a takeover, links overstate the oldest ages by 90 to 110 ms.** Those are the lamps that fall first. From the code we count four parts, and have not measured them apart:

1. The bridge dates replayed readings from when the new leader first asked, and takes the worst recorder's answer.
2. The same delay is added again as the start's doubt, on every link out.
3. Each new reader or writer on the path adds the doubt of its own roll call, and a gatherer is on the path twice.
4. An invitation's clock has no time of arrival, so its echo includes the wait for a trigger.

The second and fourth look avoidable. Both touch the promise on frozen clocks, so they need that test's 4,000 seeds. Times for each member of a concentrator, and finer than a millisecond, are not built either.
