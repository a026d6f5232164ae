# The ceiling without shadows

## Problem

Without shadows, `junctions` ran at 46 Hz against a goal of 48.5, and `clique` at 40 Hz against 45. Before more
tuning we wanted to know whether the loss was ours.

## Method

A stage that fires as soon as its rows are there is never later than under any other rule, since firing early
delays nothing in a marked graph. So a simulation with windows and a bank too large to bind gives the most that
any protocol can reach with one trigger a tick, if every operation runs only where it was placed. Grouping adds
nothing here: the safety code alone has a one-delay arc along every link. Predicted Hz, at 640 controllers and
seed 1, from `lockstep plan --no-shadows` with:

| Options | `junctions` | `clique` |
|---|---|---|
| none | 45.71 | 40.10 |
| `--uniform-windows 64 --bank 64` | 45.71 | 40.10 |
| the same, and `--medium-ms 0.1` | 48.03 | 41.75 |
| the same windows and bank, and `--jitter-ms 5` | 41.97 | 35.80 |
| `--jitter-ms 0` | 49.92 | 45.83 |
| `--triggers-per-tick 2` | 49.98 | 49.96 |

The plan is at the ceiling to four digits, and real processes are within 1% of the plan. Even a medium twenty times
as fast misses both goals.

## Why

A row that just misses a trigger waits a whole period, and jitter can stretch that period to 26 ms. Among 200
controllers one nearly always does, and all wait for it. At a junction alone that would be free, as two hops
have two delays. But a chain of such misses can pass from junction to junction, through the sections that they
share, and it loses a period each time it has gone once round the circle of phases.

## Considered and dropped, without building

| Idea | Why not |
|---|---|
| Guess that a neighbour's value is unchanged, and confirm later | The safety code changes at every tick. Confirmations would also travel the same cycles. |
| Fire without a row that cannot affect the result | The code depends on every row. |
| Sample again late in a trigger, or read a neighbour's port directly | That is a second trigger, or no medium. Both ease the conditions. |

## Decision

We stopped tuning the case without shadows. `plan` warns under 80% and names the remedies. The default, with
[racing shadows](racing-shadows.md), is not subject to this ceiling.
