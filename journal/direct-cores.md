# Straight ways to a core, and gatherers for several hosts

## Problem

With [gatherers](gatherers.md), 63 rented machines ran seed 41177 of `stations` at 47.8 Hz with a median age of 393 ms, and `junctions` at 48.6 to 48.9 Hz with 295 ms. The simulator gave 346 and 308 ms
for the same railways. We followed the oldest lamp's age back through the prediction, stage by stage, and found three causes.

- **`stations` had one core for all 63 hosts.** Its rows took relays both ways, for 33 ms and 21 more of dating each way. Plans with three or four cores were younger, but a station covers 30 hosts, so their cores' hosts were over budget.
- **Promptness was all or nothing.** A host with too many gatherers also lost the prompt cells of its cycles. Three cores were therefore predicted at 39 Hz.
- **A few members had no gatherer**, since their host had fewer than three of them. Their sensors and answers counted as unhurried, and took 63 ms each way. They alone made `junctions` 420 ms old, where 98% of its lamps had under 365.

## Changes

These are predicted greatest ages in ms for seed 41177, with the datagrams a second that are planned for the busiest host. Each row adds to the one before.

| Change | `stations` | `junctions` |
|---|---|---|
| before | 429, 2,868 | 421, 2,994 |
| Every row to or from a shadow is urgent, and prompt if the cycles leave room, up to 1.3 budgets. | 429, 2,868 | 373, 3,200 |
| Up to three hosts of a domain share a gatherer. That adds no hop, since members went to a gatherer anyway. | 384, 2,483 | 373, 3,200 |
| Four larger sizes of core with the hubs beside it | | 355, 3,373 |
| Prompt cells stay within 0.75 of a budget, and the prediction's sensors fall back four times and by whole scans. | 375, 2,677 | 359, 3,200 |
| Proofs are counted as datagrams. | 387, 2,791 | 370, 3,005 |

The last row only makes the count truer. A test's hub had 3,680 datagrams a second against a plan of 2,670. Counted by peer, every lane with a sensor's rows and a short period had about twice its plan, since each row's proof follows it alone.

| Seed 5, but 4 for `stations` | Before | After |
|---|---|---|
| `stations` | 430, 2,928 | 358, 2,527 |
| `hubs` | 430, 2,905 | 344, 3,830 |
| `irregular` | 426, 2,785 | 361, 3,539 |
| `centre` | 416, 2,920 | 349, 3,998 |
| `regions` | 308, 2,318 | 288, 2,672 |
| `fan-in` | 301, 6,281 | **341**, 5,875 |
| `mesh` | 546, which `bundle` refuses, at 49.7 Hz | 453, 6,933, at **46.0 Hz** |

The earlier counts were too low for plans with relays: one core for `stations` was planned at 2,928 and simulated at 4,522.

## Simulated

These are single runs of 4 s on loaded machines, with seed 41177. With standbys, a needless takeover decides the rate and the p99, and other code changed between the runs. So only the last row is a clean comparison.

| | Before: Hz, age median and p99, busiest host | After |
|---|---|---|
| `junctions` | 47.2, 308, 427, 3,842; with takeovers | 49.5, 251, 303, 3,935; with none |
| `stations` | 47.0, 346, 574, 4,228; with a takeover | 47.8, 341, 431, 3,313; with a takeover |
| `stations` without standbys, after the first two changes | 49.2, 280, 376, 4,249 | 49.5, 279, 349, 2,834 |

## What failed

- **Prompt cells for all of an interlocking's satellites.** In a quarter of a country, the p99 went from 353 to 329 ms, and the median from 290 to 287. But the largest medium went from 20,300 datagrams a second to 26,900, on one thread. So a core's prompt cells are limited to 8,000.
- **Letting a core's prompt cells pass the budget.** It removed relays that a mesh needs, and shared gatherers made it needless.
- **Stages with no pace in the prediction's warm-up.** A quarter of a country is predicted at 467 ms and was simulated at 353, and we blamed queues that the start leaves between stages. Four countries' predictions did not move.

## Open

- Nothing is planned for the load after a takeover. A host that leads for two had 3,800 datagrams a second on `line`, where the plan has 2,300.
- A station's sensors are still latched about 95 ms apart, since its lamps are as old as the earliest of hundreds.
- A country's largest interlocking spends most of its time on its 2,500 stages and 2,100 exports, and an eighth on operations.

## Planning time

Many recipes give a small model the same shadows, and each was simulated again. Each set of shadows is now tried once, which changes no plan. With that, and with seeds side by side in three tests, no test of `plans` that chooses shadows for random graphs
takes 10 s, where they took 21, 29 and 42. The two gains were not measured apart.

`bundle` of a country of 5,000 controllers with seed 99 took 23 s, 28 s of CPU and 2.03 GB. A refusal for its ages took 16 s and 1.4 GB. These are single runs of an optimised debug build, on a machine with a load of 50.
