# Where a lamp's age comes from at three sites

## Problem

On 63 one-core machines at three sites, ages missed their targets of 200, 380 and 450 ms for `line`, `junctions` and `stations`. We looked for what a controller could still save.

## The parts of an age

The figures are [simulated](small-machine-simulator.md), in single runs of 12 s: 183 controllers with standbys on 18 loaded machines, of which six are crowded. They are the means of each lamp's greatest age in each second, in ms.

| | Scan and dating | From the first latch to the last | From there to the output | Saving | Until the next value | Age p99 | Longest lamp gap |
|---|---|---|---|---|---|---|---|
| `line` | 20 | 41 | 49 | 20 | 29 | 244 | 176 |
| `junctions` | 26 | 40 | 69 | 21 | 35 | 275 | 176 |
| `stations` | 35 | 68 | 96 | 20 | 36 | 409 | 204 |

About 50 ms cannot be saved: half a scan, the tick of a `pre`, and the tick for which a lamp holds its value. Most of the rest is commits, hops and waits for triggers on the way through a core, which the plan decides.
The p99 comes from stalls and takeovers. On another seed, with no standbys and no gap over 110 ms, `line` had a p99 of 198 ms and `junctions` 241.

## What each lever gains

Each was a temporary edit. A cell is the median age and the p99, in ms. Every run had 49.4 or 49.5 Hz.

| | `line` | `junctions` | `stations` |
|---|---|---|---|
| Stages fire as early as they can | 157, 244 | 187, 272 | 237, 410 |
| **Stages keep [a cadence](even-ticks.md), and scans wait** | 160, 244 | 188, 275 | 239, 409 |
| The same with no ride-through | 159, 244 | 189, 278 | 239, 412 |
| The same with [the gate](gate.md) at hubs too | 160, 244 | 188, 276 | 240, 411 |

None gains anything. We had suspected ride-through, since its lead is eight ticks. But an age peaks at the end of a stall, with or without a lead.

The cadence takes late ticks from 12 to 21% down to 2 to 7%. A value is made about 10 ms later and replaced as much sooner, so here it costs 10 ms of mean reaction and leaves the greatest age as it was.

Lighting a lamp without the second commit could save the 20 ms of the fourth column at most. [The reasons against that](gate.md#the-second-commit-stays) still hold.

## A trap in comparing runs

A simulated processor draws its stalls and its datagrams' costs from one generator. So any change gives other stalls, and the p99 of `stations` ranged from 276 to 418 ms between rules that differ little.
For the tables above, a temporary edit gave the stalls a generator of their own.
