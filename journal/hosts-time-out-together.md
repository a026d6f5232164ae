# A host's leaders time out together

## Problem

On 63 one-core machines at three sites, 238 leads a minute moved for no reason, and each such takeover stalls the whole model. Yet a true cut left a gap of 862 ms. The aims are a tenth of those elections, and gaps of 200 ms for a host and 300 for a site.

Each log [learnt its own time-out](time-outs.md). A zone with late beats in six of 64 seconds gave every log 128 ms, which on those machines was always. Needless takeovers then raised that by up to 200 ms, but only after three had happened.

## What the traces show

These are silences a minute over all 63 machines, in 25 s of bare probes beside the product. A probe went from each machine to two others in turn, every 10 ms.

| Longer than, ms | The timer stood still | On one link | Nobody heard the sender | Machines among those | A receiver heard nobody |
|---|---|---|---|---|---|
| 60 | 15 | 669 | 141 | 16 | 233 |
| 100 | 2 | 156 | 37 | 9 | 62 |
| 150 | 0 | 53 | 12 | 2 | 20 |
| 200 | 0 | 16 | 2 | 1 | 7 |

Only the fourth column can depose a leader, since two recorders must agree. A host has ten leaders, so the aim allows 2.4 such events a minute, and a fixed time-out would have to be 200 ms.
But long silences belong to a few machines, and all but one of those with a silence over 100 ms had several over 45 ms too. Most of what one recorder sees as lateness is its own.

## Options, on the traces

A script replayed each sender's two links as two recorders, with an interval of 32 ms and a memory of 15 s. It counts events in the last 20 s. One event is 3 a minute, so small differences mean nothing. *L* is the longest recent excess over the interval.

| Time-out | Whose lesson counts | Events a minute: product, without its 8 worst hosts, lean | Median and 90th percentile time-out: product; lean |
|---|---|---|---|
| 60 ms, as first proposed | | 122, 18, 12 | 60 |
| 100 ms | | 43, 9, 3 | 100 |
| 132 ms, as before | | 15, 0, 0 | 132 |
| 4 *L*, up to 80 | the shorter | 24, 3, 0 | 104, 112; 63, 112 |
| That, or twice the whole host's *L* up to 160 | the longer | 3, 0, 0 | 112, 192; 108, 157 |
| **The same** | **the shorter** | 12, 3, 0 | 104, 166; 63, 112 |
| Four times the host's, up to 200 | the shorter | 9, 3, 0 | 104, 232; 63, 112 |

A lesson that halves every 15 s did no better than one that is kept for 15 s. A cap of 200 ms saved no event over 160.

**The shorter lesson costs needless elections on the worst machines, and we chose it for the gap.** With a site gone, both remaining recorders must promise. By the longer lesson, one crowded recorder sets the time-out of its whole zone.
It needs no new message: a recorder joins a peer's suspicion as soon as it misses a beat itself. Leads leave the worst machines anyway.

We first meant to discount the time in which a recorder hears nobody. That cannot be done when it judges, since a zone may have only one host that leads. And it is not needed: the peer's word and the standby's echo come through the same queue as the missing beats.

## With the real protocol

These replay the traces in `small-machines`, which is kinder to short time-outs than real machines are. `line` has 640 controllers on 63 hosts, with seed 2. Each figure is one run, in ms, with the first version of the rule.

| Longest saved gap | Before: lean | After | Before: product | After |
|---|---|---|---|---|
| Two hosts die in turn, not the same two | 216, 160 | 168, 181 | 243, 226 | 278, 197 |
| Two sites are cut off in turn | 259, 222 | 233, 211 | 308, 409 | 288, 336 |

In 20 calm seconds of `product`, that version moved 58 lamps' leads against 52, which includes handovers for punctuality. So we printed the cause of each election, on 21 hosts with four seeds of 29 s.
Six whole hosts were deposed by a silence, after 76 to 112 ms. The first two wrong guesses below came from those. With both mended, the measured 25 s of the four runs moved the leads of 12 lamps for 44, and 8 of those by a silence.

## On real machines

These are leads that moved after a silence, in runs of 60 s on 63 crowded one-core machines. The new builds also move leads off late hosts, and the later one has [cheaper steps and new ranks](steps-with-news.md).

| | The release | This rule | The later build |
|---|---|---|---|
| `junctions`, two seeds | 98, 135 | 28, 131 | 88, 74 |
| `line` | 50 | 14 | |
| `stations` | 117 | 43 | |

**The aim of a tenth is missed: it is about half.** These machines were worse than the traces, with over a second between two bare datagrams at times. No cut was timed on them.

About a third of those leads left a host within 3 s of its having taken leads, and most left a host that had taken some earlier. Such a host replays, and then does twice its usual work, which its past beats do not show.
The next thing to try is the longest time-out for a small host that has just taken leads. In the first run, over 50 further leads moved because a stalled host's driver was late, which counts as a better note and not as a silence.

One slow disk held nothing up in that run. In the eight seconds with the slowest bare fsync, 422 to 576 ms, the longest gap was 140 to 251 ms. The gap went more with the second-worst probe of a zone (r = 0.44) than with the worst fsync anywhere (0.30).

## What else changed

A leader stopped beating when it was 7 beats ahead of its echoes, so 270 ms with no datagram deposed it, and the traces have 274. It may now be 12 ahead. A leader that is deaf but not mute is replaced 100 ms later for that.

## Wrong guesses

- That a host's leaders fall silent all at once. Late datagrams trickle in, so a host whose logs were each 96 ms silent was never wholly silent for 41. The host's lateness is now what two leaders in a row have shared.
- That a route's planned wait, counted four times, was enough to begin with. Half of the needless takeovers in the simulator came with no warning, after 76 to 95 ms. Such a route now has the whole 80 ms.
- That the time-out could be 20 ms shorter for every host, since the host's silence has no phase in it. A host with one leader gains nothing, and a test of a lone leader's stalls showed that.
- That a peer's suspicion is always fresh. A recorder that was cut off has suspected every leader, and that word arrived at the heal. The second reader found it. It no longer counts once that recorder must start again.

## Second reading

A second reader went through this change and found that no rule of the log changes, since an election only chooses which samples go unread. The same reader checked the silence in a promise, on which no rule depends.
