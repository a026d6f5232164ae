# Paying for pace: the medium, triggers, snapshots and ride-through

Each of these buys rate or recovery with something else. Both sides ran on real processes: 640
controllers, no shadows, 32 cores, one run each, every value checked. CPU is in microseconds a
controller-tick. It varied from 78 to 102 between runs that should have been alike, so a smaller
difference means nothing.

## The medium's period

`scripts/bench junctions --no-shadows --medium-ms P` at be7e848, a fresh seed each:

| Period, ms | 1 | **2** | 5 | 10 |
|---|---|---|---|---|
| Hz | 46.4 | 46.4 | 41.7 | 34.6 |
| Predicted | 47.2 | 45.2 | 41.8 | 35.5 |
| CPU | 105 | 105 | 103 | 109 |

A slow medium saves no CPU for each tick, and costs a quarter of the rate at 10 ms. The gain that was
predicted for 1 ms did not show in one run. [Segment size](segment-size.md) has the media's own cost.

## One or two triggers a tick

The same commit, with `--triggers-per-tick`:

| Kind | One: Hz, CPU | Two: Hz, CPU | Two, predicted |
|---|---|---|---|
| `junctions` | 46.4, 105 | 49.8, 159 | 50.0 |
| `clique` | 38.2, 252 | 42.9, 414 | 50.0 |

Two triggers give junctions the full rate, which shadows at the default budget do not, for half as
much CPU again. One stays the default: it is the standard condition, and two break the CPU budget. The
clique fell well short of its prediction; we did not find out why, or repeat it after
[the work on cache misses](cache-misses.md).

## The snapshot interval

`junctions` at 844766d, one seed, two clusters at a time. Gaps are the range of three, from
`chaos --only kill-busiest,kill-run`.

| Interval | Hz | CPU | Gap when the busiest is killed, ms | Cold start, s |
|---|---|---|---|---|
| 10 | 45.8 | 84 | 128 to 159 | 0.9 to 1.1 |
| 50 | 45.3 | 102 | 127 to 141 | 1.5 to 2.2 |
| 200 | 45.5 | 89 | 220 to 510 | 4.1 to 4.6 |

The cost of frequent snapshots is lost in the noise, while a cold start grows with the interval.
[Fault checking](fault-checking.md) has the longer series that moved the default to 20.

## Ride-through

`scripts/bench-stall reconvergent --ride R` at 31962a9 pauses the middle controller for 1 s.

| Ride | Slowest upstream stream: in the pause, then each second | Reaction p99, `occupied` / `aspect`: first 6 s | 15 s after |
|---|---|---|---|
| 0 | 1, then 0 4 6 10 44 47 | 121 / 135 ms | 88 / 112 ms |
| **64** | 43, then 44 39 36 35 36 39 41 | 106 / 928 ms | 84 / 95 ms |

Without it the stall travels up the chain, and some stream is nearly still for five seconds. With it
none stops. The price is that sensors have run ahead, so some aspects are a second old until the lead
has drained. The drain dips under the 80% that we aimed for.
