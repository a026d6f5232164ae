# A bank of four ticks

## Problem

With one firing a trigger, a stage that skips once is a tick behind for good, and its neighbours
inherit the loss. Firing without limit would let a model's timers, which count ticks, run short. A
bank lets a stage make up a few ticks, and a timer can then be short by at most that many.

## Options

**Simulated** by the planner's predictor, with a temporary edit that misses triggers at random: 640
controllers, standard conditions, sized windows with a margin of 2 on hops, no shadows. Rates in Hz.

| Triggers missed | Kind | bank 1 | bank 2 | bank 4 | bank 8 |
|---|---|---|---|---|---|
| none | line | 49.8 | 50.0 | 50.0 | 50.0 |
| none | junctions | 45.2 | 45.7 | 45.7 | 45.7 |
| 1 in 500 | line | 48.7 | 49.8 | 50.0 | 50.0 |
| 1 in 500 | junctions | 41.2 | 42.4 | 42.4 | 42.4 |
| 1 in 500 | reconvergent | 48.9 | 49.8 | 50.0 | 50.0 |
| 1 in 50 | line | 44.1 | 48.6 | 49.7 | 49.9 |
| 1 in 50 | junctions | 33.8 | 34.6 | 34.6 | 34.6 |
| 1 in 50 | reconvergent | 45.0 | 49.5 | 49.9 | 50.0 |

`pairs` and `ring` did not change with the bank: their cycles hold them below the clocks' pace. In
this model a missed trigger still earns its tick, as a late one does.

## Choice

Four. It takes nearly all of the gain, and keeps a timer within 80 ms of its count. `--bank` sets
another depth.

With punctual timers the bank is worth about 1%, less than we expected. It is insurance against
late ones. It cannot insure junctions, which lose 7% when one trigger in 500 is missed: their cycles
have no slack in which to make a tick up.

## On real processes

`scripts/bench KIND --no-shadows --bank N` at 844766d: one seed, one run each, two clusters at a time
on 32 cores.

| Kind | bank 1 | bank 2 | bank 4 | bank 8 |
|---|---|---|---|---|
| line | 49.8 | 49.9 | 49.9 | 49.8 |
| junctions | 44.9 | 45.7 | 45.3 | 45.4 |

This matches the rows with no missed trigger: with cores to spare, the depth hardly matters. The case
for four rests on the simulated misses alone.
