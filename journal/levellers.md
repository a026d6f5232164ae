# Sensors that keep level

[A reserve](reserve.md) and levelling by time have since replaced these.

## Problem

At three real sites, `line` had an age p99 of 249 ms against a target of 200. Earlier [breakdowns](ages-at-three-sites.md) gave only sums, so we had the simulator note when each row reached each buffer.
From each lamp's oldest moment in each second, we then followed both the oldest stamp and the last row to arrive. The tracer and all trials are on the branch `gate-age-trials`.

On `line`, a lamp's stage fired 11 ms after one neighbour's row had come, and 45 ms after the other's. The two neighbours were nearly two ticks apart. A stage may run a tick ahead of the next,
so a tick that is lost at one place leaves a slope on both sides, and drift does the same. On that slope each shadow uses its sensor's row at once. So [no sensor has a row to spare](just-in-time.md), and none falls back.

Unless a table says otherwise, the figures are [simulated](small-machine-simulator.md) single runs of 183 controllers on 18 loaded one-core machines at three sites. Some controllers start late, which stands for hours of running.
A real run of 20 s has had less time to build a slope: its median age was 144 ms, where the simulator gives 162.

## Options

`line` with seed 11 ran for 12 s without standbys.

| Design | Hz | Age median and p99, ms | Reaction median and p99, ms |
|---|---|---|---|
| As it was | 49.8 | 162, 201 | 84, 120 |
| No shadows | 49.3 | 169, 208 | 105, 132 |
| Every shadow of a core waits for all of that core's sensors | 49.8 | 153, 212 | 75, 138 |
| The same, but for their previous tick | 49.8 | 143, 211 | 71, 129 |
| The last two, with only the sensors of the core's own host | 49.8, 49.8 | 147, 213; 144, 215 | 74, 135; 71, 134 |
| Nothing waits, and a sensor falls back if it is two rows ahead of the core's slowest | 49.8 | 129, 176 | 62, 107 |
| **The same, if it is one row ahead** | 49.8 | 126, 161 | 59, 94 |

We had expected the barriers to do as well, and they need no change to a controller. They lower the median and raise the p99.

A sensor that is ahead counts as having just one row to spare, however far ahead it is. It then skips at most one tick in 40, so the rule alone cannot take a region under 48.7 Hz.
Counting up to three rows gained nothing.

| With standbys, 15 s: Hz, median, p99 | Before | After | Counting up to three rows |
|---|---|---|---|
| Seed 12, in which 23 leads moved needlessly | 49.3, 161, 255 | 49.4, 131, 252 | 49.4, 132, 251 |
| Seed 13, with one machine that loses half its time | 49.5, 164, 268 | 49.5, 131, 225 | 49.6, 131, 219 |

So the median falls by 30 ms, but **a takeover still decides the p99**.

## Where levelling would cost rate

Some regions need some sensors later than others, as along a ring. Those sensors fall back because their rows wait, and the others would then follow them for ever.
So the planner decides. It works out a schedule in which all sensors latch together, and levels a region only if no sensor would then wait for over 12 ms. These runs forced levelling on.

| Kind | Longest wait, ms | Hz without and with | Median age, ms |
|---|---|---|---|
| `fan-in` | 11 | 49.7, 49.6 | 145, 139 |
| `emergency`, on four large hosts | 22 | 49.9, 49.8 | 103, 98 |
| `circles` | 26 | 49.8, **49.2** | 187, 168 |
| `regions` | 30 | 49.8, 49.8 | 147, 143 |
| `bunched-ring`, on four large hosts | 58 | 49.8, **49.4** | 258, 185 |

`routes` went from 170 to 154 ms and `ring` from 184 to 177, each for 0.1 Hz. A limit of 10 ms had left them out.
`bunched-ring` would gain the most, but rate comes first.

The plan tells a controller by adding a stage that reads the sensors and that nothing reads. A flag would have changed the stored format, and a plan of an earlier release simply has no such stage.

## Three smaller causes

| Cause | Change | Its own gain |
|---|---|---|
| A scan fell back only if all its sensors had a row to spare. A sensor whose reader passes nothing on never has one. | Readers that others wait for come first across a whole scan, as they did within one group. | With levellers, `telemetry` at three sites went from 207 and 246 ms to 131 and 176, and from 49.8 to 49.6 Hz. |
| A controller with over 16 mirrors always took [its spare row](reaction.md#the-spare-row). That was meant for cliques, but some of `telemetry`'s controllers have as many mirrors of two neighbours. | The rule counts neighbours. | On large hosts, the reaction p99 of `telemetry`'s signals went from 58 to 50 ms on one seed. Another seed did not change. |
| A stage that passes nothing on kept [a cadence](even-ticks.md), although no other stage suffers from its uneven ticks. | It fires when its rows are there. | The reaction p99 over one hop went from 55 to 52 ms on one seed, and from 58 to 53 on another. That stream's longest gap went from 58 and 44 ms to 60 and 64. |

## What did not move

`junctions`, `stations` and a country have no such slope, since gatherers and interlockings already wait for many sensors at once. These are the parts of their median ages, in ms.

| | Scan | To the core, with the commit | In the core, with the `pre` | To the home | Saving | Holding | Dating | Age |
|---|---|---|---|---|---|---|---|---|
| `junctions`, 640 | 12 | 83 | 42 | 34 | 20 | 39 | 20 | 250 |
| `stations` | 18 | 65 | 51 | 44 | 20 | 32 | 23 | 253 |
| `country`, 320 | 14 | 76 | 28 | 31 | 34 | 28 | 40 | 251 |

Any stall stops the whole of such a railway. So its p99 is about that sum plus the longest stall.

| Lever: Hz, median, p99 | `junctions` | `stations` | `country` |
|---|---|---|---|
| None | 49.4, 249, 306 | 49.5, 247, 273 | 48.8, 244, 315 |
| Gatherers' and satellites' rows are levelled too | 49.2, 247, 317 | 49.5, 241, 269 | 48.6, 234, 310 |
| Rows that wait between a core's shadows count as spare | 49.4, 250, 296 | 49.5, 249, 274 | not run |
| A large core's own sensors keep two rows of lead | 49.4, 247, 306 | 49.5, 248, 275 | no change |

On real machines a country's median was 373 to 400 ms at 40 Hz, so we suspected that sensors fall back too slowly after stalls. These runs had standbys and three machines that lose half their time. A cell has two seeds.

| Patience for one, two and three rows; ticks skipped | Hz | Median | p99 |
|---|---|---|---|
| **40, 12, 6; one** | 47.2, 48.0 | 266, 272 | 514, 385 |
| 40, 12, 6; one, one and two | 46.8, 48.0 | 267, 268 | 515, 385 |
| 40, 12, 6; all that are spare | 45.8, 46.5 | 282, 289 | 529, 399 |
| 16, 8, 6; all that are spare | 46.1, 46.4 | 271, 287 | 517, 383 |
| 40, 24, 12; one | 46.9, 47.5 | 267, 296 | 560, 384 |
| 99, 40, 20; one | 47.0, 48.4 | 278, 281 | 533, 386 |

The guess was wrong. Falling back faster loses ticks, and every lost tick fills the other sensors' windows.
Two levers are left for a country, each worth about 35 ms by argument: receipts that go from the recorders straight to the interlocking, and [no second commit](gate.md#the-second-commit-stays). Neither was built.

## A reaction of 32 ms through a stage that neighbours read

This is still missed. Two neighbours need two commits and two hops in every 40 ms. If their triggers are 10 ms apart, one direction has about 3 ms to spare, against up to 6 ms of jitter.
Over all phases, about one tick in a hundred must then come a trigger late even if no miss causes another, which is all that a p99 allows.

| On four large hosts: Hz, reaction median and p99 | `telemetry`, 100 | `junctions`, 160 |
|---|---|---|
| **Sensors leave only the last row of their window** | 49.8, 36, 50 | 49.8, 43, 69 |
| They are never more than one tick ahead of their stage | 49.8, 36, 50 | 49.8, 37, 64 |
| They fall back until they latch when their stage fires | 49.2, 17, 56 | 44.8, 48, 100 |

The second row was not kept, since one tick is too little for a stage whose readings come back to it through a core.

## Fault tests

The gains above have not been compared with the earlier build on real processes.

| Test | Result |
|---|---|
| 750 simulator seeds with faults, changes and images, with levellers forced on wherever two controllers feed a core | All passed. Of 200 of those networks, 28 had a leveller. |
| `seeds 8810000 400 --networks --standby`, with and without `--changes` | With changes, two seeds fail, and both also fail on the earlier controller. Seed 8810145 logs an input that its driver never read, which we took for its safe value and did not trace. In seed 8810153, a restored zone refuses to start. |
| `line` with 120 real controllers on 12 hosts, through two changes and three deaths | Every value equalled the reference. |
| `chaos` on that railway with standbys, trains and 357 faults, on a loaded machine | One promise was broken: two gateways fought over one lamp. The earlier build did that too in the same trial. It may be [the open bug](bugs/n-two-gateways-write-in-turn.md#what-is-left). |
