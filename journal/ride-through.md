# Ride-through

## Problem

Windows are a few rows, so a restart of one controller stops everything upstream of it within a few
ticks. Wide windows would hide that, but a fast crystal fills any window in time, and every input is
then as old as the window is wide.

## The first design

A producer got a lead only when a consumer had stood still, and gave it back at one tick in ten. The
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

### What failed

A study made before the build had tried this on chains only. Everything else found a fault.

| Fault | How it showed | Fix |
|---|---|---|
| A deep pipeline that is still filling looks like a stall. Every start took a lead, and then drained it. | `reconvergent` at 640 ran at 43.6 Hz after its start, and at 49.4 with no ride-through (simulated). | No lead is granted until the plan's pipeline has had time to fill. The first guard, "only as much lead as the consumer has advanced", failed because windows in between let `due` advance. |
| The allowance was cut to the lead taken at *every* advance of `due`, so each uneven moment ratcheted it down. | Single seconds at 33 Hz during a drain. | Cut it once, when the stall ends. |
| Round a cycle, `due` is a distance vector and counts up slowly. After a cold start it began at 0. | `chaos` saw streams stop 3 ticks past a held controller instead of 67. | Guess an unheard `due` from the restored head. |
| A controller that restarted during a drain lost its allowance, and stood still until its consumers had caught up. | Gaps of 321 to 1,314 ms in `chaos`, on kills in a row. | A lead from before the start is kept. |

None of these could change a value. The simulator's checks of safety and progress passed all along,
and only a measured gap showed them.

## The second design: an edge on the producer's own clock

On real processes upstream streams still dipped under 80% after a 1 s pause, and a ring with shadows did
not ride through at all. We first suspected the measure, which takes the worst of about a thousand streams
in each second. It does read 1 to 4 ticks low, but the simulator showed the same dips, and they were real.

A large model does not resume at its full rate: its pipelines have emptied, and run slowly while they
[fill again](prediction.md#deep-paths-start-slowly). A producer that takes nine ticks for the consumer's ten
passes that on. So now each producer keeps a mean of its consumer's rate, and moves an *edge* at that rate
during a stall and at a share of it afterwards. The consumer only bounds the lead.

The ring's fault was in the planner. The wait before a ride included a lap whenever a cycle was slow at
*unlucky* hops. It now does only if the cycle is slow at mean hops.

**Simulated**, 640 controllers (`railway KIND --outage-ms 1000 --victim 320`), the fewest ticks of any
upstream stream in a second. The first design is at `58d5de5`; the second had a share of 90% here.

| Kind | First: in the outage, least after | Second |
|---|---|---|
| `line` | 46, 38 | 46, 42 |
| `reconvergent` | 45, 35 | 43, 41 |
| `ring`, with shadows | 3, 14 | 45, 43 |
| `junctions --no-shadows` | 46, 39 | 42, 40 |

Junctions lost a little in the outage because the first design rode at 50 Hz, faster than they ever run.
That also made a region of 17 Hz take 50 ticks of lead in a second, which it would need 30 s to give back.

### What failed

| Fault | How it showed | Fix |
|---|---|---|
| A fixed share of 92% leaves a margin of 8%, and the mean can be off by several. | `routes` still had 11 ticks of lead after 15 s (simulated). | The share falls, to 84% at least, as far as it takes to finish in 13 s. |
| We took "80%" to be of the rate before. The promise is of the bound, and a clique has only 81% to begin with. | `chaos --judge-speed` saw a clique of 96 fall from 40.5 to 35.5 Hz after a storm. | Draining stops at 82% of the clocks' rate, or at 98.5% of the usual one. |
| A storm of short stalls drags the mean down. | The same clique was still at 38.6 Hz, from 41.5. | A mean over one second counts too. Two runs on a busy machine then went from 39.2 to 38.8, and from 39.6 to 39.0. |

The second fix is a trade. A clique of 96 without shadows needs about a minute to drain (simulated), and its
signals are late meanwhile. We put the promised rate first. A controller is not told its bound, since that would
have changed the stored programs. It takes any region above 36 Hz to be bound at 50, which errs towards slow draining.

### On real processes

`scripts/bench-stall KIND` at 640, four clusters at a time, `58d5de5` in turn with the second design. The machine's host
was short of CPU throughout, and in the first of three rounds both fell to about 20 Hz, so these are the other two.

| Kind | First: in the pause; least after | Second |
|---|---|---|
| `line` | 45, 45; 38, 39 | 45, 46; 38, 34 |
| `junctions`, with shadows | 44, 46; 36, 39 | 43, 43; 42, 41 |
| `reconvergent` | 44, 44; 32, 37 | 45, 44; 40, 40 |
| `ring`, with shadows | 3, 3; 14, 21 | 43, 43; 43, 43 |

**`line` still dips,** in the second second after the pause, and did so on a quiet machine too (35). The simulator, which
kills the controller where this script pauses it, does not show that. Our guess is that far from the pause the stall has
broken up into gaps too short to start a ride. We did not test it.

A ring that shadows do not speed up waited nearly a lap, so it did not ride through one second. Its
normal pauses are up to 0.7 s long, or a whole lap if its delays are bunched.

Both were mended by [the third design](affordable-lead.md).
