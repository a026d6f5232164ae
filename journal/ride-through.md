# Ride-through

## Problem

Windows are a few rows, so a restart of one controller stops everything upstream of it within a few
ticks. Wide windows would hide that, but a fast crystal fills any window in time, and every input is
then as old as the window is wide.

## Design

A producer gets a lead only when a consumer has stood still, and gives it back at one tick in ten. The
lead is counted from `due`, which each buffer passes upstream, so it does not add up along a chain.

Simulated, `reconvergent` at 100 controllers, one of them down for 1 s, over the next 20 s
(`cargo run --release -p sim --example railway -- reconvergent --controllers 100 --seconds 20 --outage-ms 1000 --victim 10 --ride R`):

| Most lead, ticks | Streams with a gap over 200 ms, of 496 | Reaction p99, ms |
|---|---|---|
| 0 | 496 | 455 |
| 16 | 285 | 519 |
| 64 | 29 | 85 |
| 128 | 29 | 85 |

The 29 are downstream, and must stop. 64 covers a second, and more only costs memory. Reaction here is
that of an output that needs only its own sensor. An output that needs the stalled part is late by
the whole lead until that has drained, which takes up to 13 s.

## What failed

A study made before the build had tried this on chains only. Everything else found a fault.

| Fault | How it showed | Fix |
|---|---|---|
| A deep pipeline that is still filling looks like a stall. Every start took a lead, and then drained it. | `reconvergent` at 640 ran at 43.6 Hz after its start, and at 49.4 with no ride-through (simulated). | No lead is granted until the plan's pipeline has had time to fill. The first guard, "only as much lead as the consumer has advanced", failed because windows in between let `due` advance. |
| The allowance was cut to the lead taken at *every* advance of `due`, so each uneven moment ratcheted it down. | Single seconds at 33 Hz during a drain. | Cut it once, when the stall ends. |
| Round a cycle, `due` is a distance vector and counts up slowly. After a cold start it began at 0. | `chaos` saw streams stop 3 ticks past a held controller instead of 67. | Guess an unheard `due` from the restored head. |
| A controller that restarted during a drain lost its allowance, and stood still until its consumers had caught up. | Gaps of 321 to 1,314 ms in `chaos`, on kills in a row. | A lead from before the start is kept. |

One fault remains. The wait before a lead is granted must outlast a slow ring's normal pauses, so it
includes a lap. The planner counts that lap even when shadows have brought the ring to 50 Hz, and a pause of
1 s there is over before anything rides through it.

None of these could change a value. The simulator's checks of safety and progress passed all along,
and only a measured gap showed them.
