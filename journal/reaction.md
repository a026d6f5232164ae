# Where the reaction time went

## Problem

A sensor's change should reach a saved output on its own controller within 100 ms, 99 times in 100. A light probe
saw 55 to 96 ms, and `chaos`, which watches every stream, 120 to 180. After a stall, a signal on `line` was at the
limit even under the light probe.

## A wrong guess

A `watch` of every stream was polled only every 30 ms, and we expected that to be the tail. Polling every 3 ms took
the median under `chaos` from 51 to 43 ms, and left the p99 where it was: 133 and 145 ms, one run each.

The record of that second run had the cause. A quarter of the setters aim at one controller's two inputs, where
a `set` took 186 ms to be answered (p99), against 65 ms on all others. They were waiting for each other. Queued
requests now [go at one a tick](sets.md#a-queue-at-one-request-a-tick), not one in two.

With everything below, the same `chaos` run gave a p99 of 49 ms. But at 3 ms that one `watch` cost the nine recorders
0.56 of a core, against about 0.1 at 30 ms. The interval now grows with the number of streams, to about 10 ms for all of a
zone, which costs 0.33 of a core and gives 57 ms. These are single runs on a busy machine.

## Outputs need not wait for their inputs to commit

An input was committed before any stage used it, which costs a trigger. That protects other controllers from a
value that a crash can take back. An output in the same log needs no such care: it comes after its input, and a log
commits in order. So a stage whose rows never leave its controller now fires at once. The simulated median for
`occupied_N` fell from 38 to 17 ms. A test that lets *every* stage do so finds a wrong value within 150 ticks.

Stages that others read, the signals among them, gain nothing from this.

## The spare row

A sensor may be two rows ahead of its reader. One row would do, but then a stage could never fire twice in a trigger,
and [lost ticks stay lost](windows.md#the-margin). Drift or any stall fills that window for good, and from then on each
value waits one trigger more than it must.

So the sensor should take its second row only when that will be of use. We tried these rules by a temporary edit.
**Simulated**; a cell is the rate in Hz, then the p99 of `aspect_N` in ms. `line` is measured across a 1 s outage,
and its reaction from 15 s after it.

| The sensor leaves the spare row | `line`, 120 | `junctions`, 640, no shadows | the same with shadows | `reconvergent`, 200 |
|---|---|---|---|---|
| never | 48.36, 100 | 46.34, 88 | 49.86, 101 | 49.85, 98 |
| **if the reader has just fired, and lacks a neighbour's next row** | 48.33, 68 | 46.17, 68 | 49.74, 85 | 49.89, 77 |
| the same, or lacks room or pace | 48.33, 68 | 46.17, 68 | 49.74, 85 | 49.88, 76 |
| if the reader has just fired | 48.27, 51 | 46.21, 67 | 49.61, 84 | 49.55, 58 |

We took the mildest, since rate comes first. Our first try spared every sensor that another controller reads, and
gained almost nothing: the planner forwards most track circuits to the neighbours.

The spare row also covers a slow fsync, so one commit that takes over a trigger turns the rule off for a second.

On real processes, `9524d4f` in turn with the same plus this rule, three runs of 12 s each, two clusters at a time:

| `junctions`, 640 | Rate before | Rate after | Lag p99 before, ms | After |
|---|---|---|---|---|
| no shadows | 45.5 to 46.3 | 46.1 to 46.3 | 65 to 70 | 45 to 46 |
| shadows | 49.6 to 49.8 | 49.4 to 49.5 | 80 to 84 | 64 to 65 |

With shadows it costs half a percent of the rate. We accepted that, as the signals missed 100 ms without it.

We had not tried a clique. With racing shadows it fell from 49 to 46 Hz, since a controller that hears scores of others
is always making up a tick for one of them. Exempting sensors with over six exports gave 48.0 Hz. Exempting controllers with
over 16 mirrors gave 49.5, and that is the rule. These are single runs.

We later tried to replace that threshold by a governor, in a temporary edit. A sensor whose reader was found waiting for it took
its spare rows for a while, which limited such waits to one in so many triggers. **Simulated**; rate in Hz, then the p99 of `aspect_N` in ms:

| Sensors take their spare row | `clique`, 200, shadows | `junctions`, 320, no shadows | `line`, 120, after a restart |
|---|---|---|---|
| always | 49.89, 85 | 46.86, 81 | 49.77, 85 |
| **with over 16 mirrors** | 49.89, 85 | 46.86, 70 | 49.77, 68 |
| on no count of mirrors | 46.78, 88 | 46.86, 64 | 49.77, 68 |
| to keep waits to 1 in 10 triggers | 46.78, 88 | 46.86, 66 | 49.79, 64 |
| to keep them to 1 in 50 | 46.86, 85 | 46.83, 77 | 49.78, 84 |

It gave up the reaction time and did not win back the rate. So the clique's loss is not a local reader waiting for its sensor, as we had
thought. A clique of 96 without shadows loses nothing by the rule (41.95 against 41.96 Hz), so we suspect the shadows elsewhere that read the sensor.
The threshold stays.

## What is left

A region that a cycle holds to 17 Hz latches a sensor only every 60 ms, and one at 5 Hz every 190. No buffer of
bounded size avoids that; shadows do. On a ring with shadows `aspect_N` takes about 140 ms, but it has a same-tick path from
other controllers.
