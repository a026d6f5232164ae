# Predicting the rate by simulating firing times

## Problem

`plan` should predict the rate within 5%. The critical cycle with a mean hop time is right for a long
ring, but says 50 Hz for every model whose ratio is 1. Those run at anything from 40 to 50 Hz, since
each tick waits for the unluckiest of many hops.

## Choice

Simulate the marked graph, by tick instead of by time: a stage's tick fires at its controller's first
trigger after its rows, its acknowledgements and its pace. That needs no event queue, and a 5 Hz ring
costs no more than a 50 Hz line. The full simulator runs the real protocol and is too slow for a
report. Only `plan`, and the choice of shadows, pay for a prediction.

The predictor's constants (0.15 ms to handle a cell, 2 to 10 ms at a recorder) were set before any
comparison and not tuned afterwards.

## Against the full simulator

Both columns are **simulated**: no shadows, 640 controllers, 20 s after 20 s to settle. Reaction is
from a track circuit to its section's aspect: the prediction for the slowest stream, and the 99th
percentile over all.

| Model | Predicted Hz | Simulator Hz | Predicted ms | Simulator ms |
|---|---|---|---|---|
| line | 49.96 | 49.95 | 86 | 64 |
| line, windows of delay + 1, bank 1 | 26.53 | 26.65 | 101 | 103 |
| junctions | 45.71 | 46.14 | 93 | 90 |
| junctions, jitter 5 ms | 41.97 | 42.38 | 104 | 95 |
| junctions, medium 10 ms | 35.70 | 35.88 | 149 | 155 |
| mesh | 45.64 | 46.18 | 90 | 87 |
| clique of 200 | 40.07 | 40.73 | 94 | 87 |
| pairs | 30.63 | 31.58 | 122 | 143 |
| routes | 16.95 | 17.25 | 142 | 161 |
| routes, two triggers a tick | 33.06 | 34.55 | 111 | 115 |
| ring | 5.39 | 5.41 | 519 | 718 |
| bunched-ring | 5.38 | 4.62 | 650 | 3,359 |

The bunched ring saves its ticks in bursts, and a lap takes 7 s, so the slowest stream over 20 s is
a noisy figure: a 15 s run gave 5.26 Hz. Its reaction time is a real miss. The predictor measures
after the bursts have spread out.

## Against real processes

One run each, without shadows, on a loaded machine (load 30 to 110 on 32 cores).

| Model | Controllers | Predicted Hz | Measured Hz |
|---|---|---|---|
| mesh | 96 | 46.53 | 46.79 |
| clique | 96 | 41.20 | 41.14 |
| pairs | 96 | 31.73 | 31.80 |
| routes | 96 | 17.62 | 17.59 |
| ring | 96 | 5.37 | 5.44 |
| reconvergent | 96 | 49.96 | 49.73 |
| search seed 427 | 100 | 45.94 | 46.06 |
| search seed 1535 | 100 | 45.21 | 45.15 |
| search seed 464 | 640 | 49.96 | 44.73 |
| search seed 3426 | 640 | 44.05 | 21.49 |

Seed 464 is a deep path, run for 1,000 ticks; see below. Seed 3426 has some 30,000 reads between
controllers, and the machine had more to run than it had cores. On 16 cores of an idle machine, at
`9524d4f`, three runs of 7 s gave it 43.7 to 43.8 Hz. Seed 4067, predicted at 44.76, got 44.6 to 45.0.

## Misses that were the benchmark's

The rings measured up to 35% under their prediction. A ring repeats one pattern of bursts at each lap, and a
lap takes 7 s at 640 controllers and 11 s at 1,000. A window that is no whole number of laps reads up to a burst
low on *some* stream, and the benchmark takes the slowest. `scripts/bench` now also times whole laps. One run of
45 s at 1,000 controllers gave `bunched-ring` 4.39 Hz the old way and 5.19 over whole laps, for 5.39 predicted. `ring`
gave 5.46 and 5.52, for 5.45; its earlier 3.8 came from a short run on a machine that lacked CPU.

## A miss that is not the burst limit

With racing shadows, `junctions --jitter-ms 5 --medium-ms 10` runs up to 9% under its prediction. We blamed the medium's burst limit,
which the predictor ignores, and tested that before modelling it. Seed 1 at 640 on real processes, one run of 10 s each on a busy machine:

| Change | Predicted Hz | Measured Hz |
|---|---|---|
| none | 47.95 | 43.82 |
| a burst 16 times as large | 47.95 | 43.88 |
| stores in memory, so no fsync | 47.95 | 43.81 |
| windows sized for 5 ms more a hop | | 43.44 |
| `--no-shadows` | 33.9 | 33.93 |

The full simulator gives 48.68, so the protocol and the windows are not at fault either. The cause is not found. A millisecond more on each
hop costs this plan 1.7 Hz, and the predictor allows 0.15 ms for a trigger and as much for a refresh, however much they carry. So we suspect the
time that hubs and media take over three times the traffic, but did not measure it, and left the constants alone.

## Why `routes` stops at 1.33 times its bound

A cycle of four controllers with one delay needs a whole number of triggers for a lap, since it ends on the
clock where it began. If the four phases lie in the reverse of the cycle's order, that number is three, even
with an instant medium. One cycle in six is so, and a line of 160 runs at the pace of its slowest: 16.7 Hz, against
a bound of 12.5. No window changes that. Only steering a clock would, or shadows, which give 49.7 Hz.

## Deep paths start slowly

`reconvergent` at 640 runs at 44.0 Hz in the 6 s after its last stream's first tick (simulated). With a bank of 64
it is 45.7, with windows of 64 rows 45.5, and with both 48.2. Ticks that meet at a trigger travel on together, and
the bank and the windows break such clumps up by delaying them, until the path's latency has grown to its steady
value. Both limits are there for a reason, so we left it.

Search seed 464 is worse: 35.3 to 36.8 Hz in its first 8 s on real processes, which is under 80% of its bound. It is a
path of 640 hops with no cycle, and with `pre`s along it. Those let every stream begin at once, but each further
tick of the far end needs a value from further up, and we take that to be the limit until the path is full.
Holding the early ticks back would level the rate, and make no value come sooner, so we did not build it.

We then checked whether any protocol could do better. Firing early delays nothing, so windows and a bank too large to bind give
[the ceiling](ceiling-without-shadows.md#method). **Simulated**, the slowest stream in Hz, from the time when every stream has its first tick
(`railway reconvergent`, or `railway --dir` on what `search --write` saves):

| Options | Seed 464, 0 to 8 s | `reconvergent`, 0 to 8 s | `reconvergent`, 1 to 18 s | Median reaction of its signals, ms |
|---|---|---|---|---|
| none | 35.6 | 41.9 | 47.5 | 40 |
| `--ride 0` | 35.6 | 41.9 | | |
| `--uniform 200` | 37.2 | 46.3 | 48.5 | 2,709 |
| the same, and `--bank 200` | 37.7 | 47.9 | 49.3 | 2,145 |
| `--jitter-ms 0` | 40.7 | 49.0 | | |
| `--triggers-per-tick 2` | 49.3 | 48.4 | | |

So seed 464 is under 80% for any protocol that runs each block only where it was placed, at one trigger a tick. It has 49.4 Hz from 8 to 16 s. Copies of upstream stages would
shorten the path, but shadows are planned only for cycles. `reconvergent` is not at its ceiling, but the hertz that it lacks took windows that make
its signals seconds late. We tried nothing between the two.

## What went wrong

**Deep paths looked slow.** A chain of 10,000 hops was predicted at 30.8 Hz. Its first tick meets
average luck at each hop, but later ticks queue behind the worst luck so far, so the latency grows
for thousands of ticks and the far end is slow meanwhile. The predictor now starts each stage one
trigger late for each hop, and gives the sustained rate, 49.8 Hz. The slow start is real, and no
window removes it: a short run of such a model measures less than `plan` says.

**The longest reaction was four times too long** on `reconvergent` (64 s for 16 s), because we added
up the windows of the longest path. A bypass bounds the lead of the path beside it, so the path with
the least room is the one that counts.

## The search for slow graphs

`examples/search.rs` predicts random graphs of 2 to 640 controllers, with hubs, scattered placements
and delays of up to 4. **Simulated**, 4,000 graphs, no shadows:

| Jitter | Under 80% of the bound | Under 90% | Worst |
|---|---|---|---|
| 3 ms | 0 | 2 | 87.7%, seed 3426 |
| 5 ms | 0 | 37 | 80.9%, seed 3426 |

The worst are dense, with one delay on every hop, and are as slow with windows of 200 rows: the limit
is the model's own. Before the predictor skipped the slow start, one graph was under 80% at 3 ms
(seed 464, 76% over its first 300 ticks) and three at 5 ms. The generated clique is worse than any
that the search found: 80% at 3 ms and 72% at 5 ms.

Later searches of fresh seeds found none under 80% either:

| Seeds | Conditions | Under 90% | Worst |
|---|---|---|---|
| 4000 to 5999 | no shadows | 1 | 89.5%, seed 4067 |
| 10000 to 11999 | no shadows, 5 ms of jitter | 22 | 82.8%, seed 11207 |
| 6000 to 7499 | shadows, before copies raced | 0 | 92.8%, seed 6401 |
| 8000 to 9999 | shadows | 0 | 97.6%, seed 8047 |

The search predicts sustained rates, so it does not see a [slow start](#deep-paths-start-slowly).
