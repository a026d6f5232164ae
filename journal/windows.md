# Windows: sized from a schedule, not uniform

All rates and reaction times here are **simulated** by the planner's predictor: 640 controllers,
standard conditions, no shadows, bank 4. Each cell is the rate in Hz, then the slowest reaction
within one controller in ms. `plan --uniform-windows N` gives the uniform rows.

## Problem

A window that is too small puts an acknowledgement on the critical cycle. One that is too large lets
the fastest clock run ahead until it is full, and then every input is that many ticks old.

## Uniform against sized

| Windows | line | junctions | pairs | ring | reconvergent |
|---|---|---|---|---|---|
| delay + 1 | 26.5, 101 | 25.0, 102 | 19.7, 126 | 5.4, 519 | 2.3, 874 |
| delay + 2 | 49.9, 86 | 45.7, 93 | 30.6, 122 | 5.4, 994 | 4.7, 874 |
| delay + 4 | 50.0, 126 | 45.7, 137 | 30.6, 187 | 5.4, 1,691 | 9.4, 872 |
| delay + 64 | 50.0, 1,327 | 45.7, 1,448 | 30.6, 2,147 | 5.4, 12,710 | 49.9, 1,327 |
| **sized** | 50.0, 86 | 45.7, 93 | 30.6, 122 | 5.4, 519 | 50.0, 85 |

No uniform window serves both a bypass and a sensor. Sized windows get the best of each column.

Junctions stay at 45.7 Hz however wide the windows are, so that is the generated model's own limit.
Its 16 hubs share spokes, which makes many long cycles with one delay a hop, and we think that some
of those are always unlucky. A 0.1 ms medium gives 48.0 Hz, and jitter of 1 ms 49.2 Hz. A study made before the
build had 0.99 of the bound on its own junction graph. Shadows or two triggers a tick are the remedy.

## The margin

A temporary edit made the predictor miss triggers at random. Rates on the line:

| Margin on hops, on sensors | none missed | 1 in 500 | 1 in 50 | reaction, none missed |
|---|---|---|---|---|
| 0, 0 | 49.8 | 48.7 | 44.1 | 55 |
| 0, 1 | 49.9 | 49.8 | 47.2 | 86 |
| **1, 1** | 50.0 | 50.0 | 49.7 | 86 |
| 2, 0 | 49.8 | 48.7 | 44.1 | 55 |
| 2, 1 | 50.0 | 50.0 | 49.7 | 86 |
| 2, 2 | 50.0 | 50.0 | 49.7 | 106 |

A sensor window of one row holds one token in a loop that takes at least a trigger, so a lost tick is
never made up. Three rows miss 100 ms. We began with a margin of 2 on hops (497ddf9); it bought no
rate on these kinds and made long paths slower to react, so it is 1.

## Offsets

Windows are as wide as the schedule's slack, and the least total slack is a linear program. We did
not take in a solver, expecting it to be too slow for 50,000 blocks. Instead vertices gather into
rigid groups that slide until a constraint is tight.

The first version started from the earliest schedule alone. On `reconvergent` it tied each sensor to
an early reader 32 hops away, and that reader to the next sensor, so slack added up to windows of 312
rows. Starting from the latest schedule too, and keeping the better, gave 36. Weighted slack in
seconds, against the optimum from SciPy's `linprog`:

| Kind | from the earliest | from the latest | optimum |
|---|---|---|---|
| reconvergent | 398.6 | 28.5 | 28.5 |
| routes | 35.8 | 36.8 | 32.3 |
| pairs | 21.2 | 21.6 | 18.3 |
| the other seven | 0 | 0 | 0 |

## Two schedules for a slow region

A real hop takes about 0.55 of a trigger, so a region that is bound to 25 Hz may run at 40 Hz or
more. Its delays are then worth less time than the offsets assumed. Windows now cover that quicker
schedule as well (6dc6272). Of 4,000 random graphs, those more than 2% under their rate with very
wide windows fell from 68 to 33. The worst left runs at 40.4 Hz for 49.9, against a bound of 25.

## Leashes

Under back-pressure each local stage between a sensor and an output adds its window to the lead. An
empty read straight from the sensor bounds the sum. The generated railways need none, as their output
stages read their sensors directly.

## On real processes

`scripts/bench KIND --no-shadows --uniform-windows N` at 844766d: one seed, one run each, two clusters
at a time. A cell is the rate in Hz, then the p99 in ms from a sensor's sample being saved to its
aspect being saved.

| Windows | junctions | reconvergent |
|---|---|---|
| delay + 1 | 24.8, 60 | 2.6, 5,541 |
| delay + 4 | 45.7, 119 | 10.3, 4,803 |
| delay + 64 | 45.4, 1,244 | 49.0, 1,342 |
| **sized** | 45.3, 66 | 48.8, 97 |

The simulation's choice held. Our first probe missed it: `occupied_N` reacted in 120 ms with sized
windows and 127 ms with 64 rows, presumably because that echo runs ahead with its sensor. Only a
stream that waits for neighbours shows what a wide window costs.
