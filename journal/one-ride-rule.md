# One rule for the ride, and ticks for slept triggers

## Problem

[The small lead](small-lead.md) had a rule to start a ride, one to follow the consumer, one for bursts, one for restarts, and two rates of repayment. With it, four
tests of the rate after a stall had been eased or deleted. They judge streams that need nothing of the stalled controller.

Three of them ask those streams to keep 80% through a whole second's outage, which takes a lead of 40 ticks. The default is 8, on purpose, since each tick of lead is a tick by
which a signal is late. So they can only hold with `--ride 64`, and they failed with that too. A producer repaid one tick in eight *of its consumer's*, and after a
stall that consumer is itself at 75 to 90% for seconds. A slow ring waited a lap before it rode at all.

## Options

The tests are those of `17da6a6`, with `--ride 64`. Each cell is the fewest ticks in any second, or the lead that is left after 15 s.

| Rule for a row past the window | Line of 320, over 40 | 96 controllers, over 40 and a lead of 6 | Ring of 192, 3 | `routes`, a lead of 3 |
|---|---|---|---|---|
| Follow the consumer, as before | **38** | **38** | **0** | met |
| Takes 1.1 planned ticks, and each takes longer; one row inside the window ends the ride | **39** | met | met | **29** |
| Takes just over a tick; a row inside the window undoes one step | met | **a lead of 7** | met | **20** |
| The same, but the first row waits two whole ticks | **38** | met | met | **24** |
| The planned tick is halfway between those of mean and of unlucky hops | met | **a lead of 7** | met | met |
| **And the first row takes a 32nd more** | 42 | 41, and 5 | 3 | 1 |

Two rules were dropped on paper. A fixed 7/8 of the clock never repays a consumer that has fallen under 44 Hz. A running mean of the producer's own rate needs seconds
to learn a slow region, or else learns the outage.

The slowing is what makes the rule safe without any estimate: whatever the consumer's rate, the producer's falls below it. The time doubles after three quarters of the
lead's square, so one formula repays 8 ticks in 0.6 s, and 64 gently enough for the promise. The two constants were fitted to these tests. On five other seeds, the third rule kept the
line at 43 or more, where the old one fell to between 37 and 40. The ring has no margin.

With the default lead nothing much changed (`railway KIND --controllers 160`, the fifth rule, one seed). A cell is the reaction of `aspect_N` in ms: the median, then the p99 of about 90 changes.

| | Before | After |
|---|---|---|
| `line`, `junctions` | 40, 53; 44, 68 | the same |
| `clique --no-shadows` | 68, 84 | 71, 88 |
| `routes --no-shadows` | 89, 140 | 92, 148 |
| `line --no-shadows --medium-ms 10`, at 46.6 Hz | 87, 118 | 97, 138 |
| `line` of 320, from 2 s after a stall of 1 s | 40, 70 | 40, 93 |

So a region that stays under its planned rate now holds up to a row of lead, which is the price of not following the consumer.

## What is left

Far along a line, a stream that *does* need the stalled controller gets the stall as seconds of short gaps. It has 79% in its worst two seconds at 96 controllers, and 78% at 320. That is
the outage itself arriving, which no lead can hide, and the manual states it.

## Slept triggers

A controller earned a token only at a trigger that it took. So each one that it slept through cost the whole railway a tick, although the bucket was there to make ticks up. The timer now
tells it how many there have been.

- **Credit at the late wake, and not at the next trigger.** The latter needs no further reading of the clock. But a full bucket would be spent at the wake, and filled again a millisecond later.
- **Not by elapsed time.** With jitter, an empty bucket would then skip one trigger and fire twice at the next.
- A boot's first trigger earns one token, since those before may have been another boot's.

Twenty pauses of 40 ms in a line of 12 now cost no tick. We expected that to cure bad machines too, and by itself it did not (`takeovers line --controllers 128 --hosts 128 --bad 6`, one seed):

| | Hz |
|---|---|
| Before | 46.3 |
| Slept triggers earn | 46.0 |
| And a bucket of 12 | 46.0 |
| And two more rows in every window | 45.8 |
| And both | 48.5 |

Making up a stall takes tokens and room together, and a bucket of 12 would let timers run 240 ms short. What helps is [not to lead from such a machine](time-outs.md).
