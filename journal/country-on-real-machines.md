# A country on real machines

## The question

The country has run only in the simulator, and 1,250 controllers with standbys do not fit on 32 cores beside anything else. Does a quarter of it hold 48.5 Hz with no fall on its own 100 machines,
with the real delays between eight sites and 0.1% loss? What happens when a data centre is cut off, and how long do the operator's commands take? The whole country is worth its 900 cores only once the quarter holds.

## A quarter, at `8956e761`

`lockstep-bench` ran `country` with 1,250 controllers and seed 7751 on 100 rented machines of 1 to 8 cores, 220 in all. Each figure is one run. Every value equalled the reference.

| | Default, 49 s | All under `SCHED_RR`, 40 s |
|---|---|---|
| Hz (`plan`: 49.8) | 47.1 | 48.2 |
| Age p50, ms (`plan`'s greatest: 449) | 374 | 362 |
| Calm falls | 1,143 | 3,261 |
| Leads moved needlessly | 77 | 10 |
| Reaction through a centre, p99 in ms | 276 | 272 |
| Busiest recorder, GB a day | 479 | 554 |
| `status`, `events`, `why`, in s | 0.6, 1.0, 0.4 | 0.6, 0.4, 0.4 |
| A data centre cut off: saved gap in ms, then Hz | 981, 41.2 | |

- The largest interlocking's controller took 45 to 51% of a core, or 10 ms a trigger. It can hardly make up a lost tick. We had expected its medium to be the limit, which took 20 to 26%.
- That interlocking went to its standby and back within 170 ms, again and again, and each time the whole country stalled.
- The planned age leaves only 50 ms of the limit, so any hiccup drops lamps.
- The rate stayed low while leads were away from home, even after the cut had healed.

## Second question

An interlocking's controller now does less at each trigger, small machines have a longer time-out, leads go home by themselves, and commits are smaller. Does the quarter now hold the rate with no fall,
and what do its recorders write? One machine could not run it at the full rate.

It did not, but this rental cannot tell why. Seed 8812 ran for 67 calm seconds, with `status` and `events` in a loop. Every value equalled the reference.

| | |
|---|---|
| Hz (`plan`: 49.9) | 39.2 |
| Age p50, ms (`plan`'s greatest: 412) | 400 |
| Calm falls, and leads moved | 46,469 and 323 |
| Reaction through a centre, p50 and p99 in ms | 182 and 342 |
| Busiest recorder at that rate, GB a day | 169 |
| `status` and `events`, median and worst in s | 0.5 and 1.4; 0.8 and 3.7 |
| A data centre cut off: saved gap in ms, then Hz | 3,359, then 32 |
| Worst bare timer, fsync and silence of a network, ms | 127, 375 and 405 |

Hypervisors took over 60% of two data centre machines, and over half of two one-core machines. Most of the leads that moved were field controllers'. We did not run the earlier build on the same machines,
so a loss in our own code is not ruled out. That comparison should come first next time. The whole country has not run.

## Third question

Did the rate fall from 47 to 39 Hz because of our code, or because of the machines? Only both builds in turn on one set of machines can tell. Where does the time go when a data centre is cut off?

It was the machines. Seed 30417 ran for 20 s, three times each, in turn. Every value equalled the reference.

| Build | Hz | Age p50, ms | Calm falls | Leads moved | us a controller-tick | Busiest recorder, GB a day |
|---|---|---|---|---|---|---|
| `8956e761` | 36.95, 38.1, 38.4 | 407, 397, 399 | 6,392, 3,086, 4,248 | 43, 75, 87 | 781 | 480 |
| `9413a48b` | 39.85, 41.8, 41.7 | 386, 373, 378 | 6,100, 490, 1,858 | 49, 23, 56 | 673 | 197 |

Cutting off a data centre left a saved gap of 490 ms and a lamp gap of 911, and the rate stayed at 43.6 Hz.

No process was short of CPU: the largest interlocking took 54% of a core. But three machines' networks were silent for 50 to 90 ms in most seconds, and one lockstep model waits for each such silence.

## Fourth question

A stall is made up only if the windows have room beyond the round trip. Do wider windows or a deeper bank bring back the rate, and at what cost in age? The simulator gives 46.3 Hz with three bad hosts, where the machines gave 41.7, so it cannot say.

They do not. These runs took 16 s each, on one set of machines, with a limit of 900 ms. The code is on the branch `country-margins`.
"Tolerant" links ignore a queue of up to 120 ms even after a loss. We suspected that rule because at 0.1% loss a link has always had a recent loss.

| Added margin where rows age, and elsewhere, ms | Links | Hz | Age p50, ms |
|---|---|---|---|
| none | usual | 45.6, 42.4 | 343, 371 |
| none | tolerant | 45.8, 41.9 | 329, 375 |
| 0, 60 | tolerant | 45.2 | 344 |
| 40, 60 | usual | 44.1 | 358 |
| 40, 60 | tolerant | 46.1, 46.8 | 342, 309 |
| 40, 60, with a bank of 12 | tolerant | 45.6 | 335 |
| 100, 120 | tolerant | 44.75 | 360 |

A rate that no window changes is set by a cycle of data. The plan had one left: two hops between two interlockings, with three delays. The planner gave each hop 17 ms, and forgot that an interlocking computes for 12 ms before its rows leave,
or for twice that when it makes up a tick. At 30 ms a hop the cycle has no slack, and at 37 it gives 40 Hz.

## Fifth question

A centre can copy more of its neighbour, so that the cycle has five or seven delays. Does that bring back the rate?

It brings back about a third of the loss. Raising the number of delays alone changed nothing, since the short cycle passed through the neighbour's satellites, which the search did not follow.
These runs took 20 s each, on one set of machines, at the default limit. The trial's code is on the branch `centre-cycles`. Every value equalled the reference.

| Order | Delays on the cycle | Other changes | Hz | Age p50, ms | Calm falls | Worst machine's steal, cores |
|---|---|---|---|---|---|---|
| 2, 5 | 3, as before | | 43.75, 43.3 | 349, 360 | 2,487, 3,651 | 2.5, 1.9 |
| 3, 6 | **5** | | 46.1, 45.9 | 333, 334 | 1, 77 | 1.5, 1.3 |
| 1, 4, 9 | 7 | | 44.4, 45.2, 34.1 | 353, 344, 467 | 2,983, 542, 33,750 | 1.6, 2.0, 4.2 |
| 8, 11 | 7 | margins of 40 and 60 ms | 46.25, 41.75 | 326, 386 | 3,011, 12,419 | 3.6, 3.1 |
| 7, 10 | 7 | the same, and tolerant links | 47.8, 45.05 | 308, 358 | 0, 438 | 2.2, 3.2 |

We chose five delays, which cost 76 more shadows and no work on the largest interlocking. The noise is as large as the gain, and the chosen plan's two runs had the least steal, so the gain of 2.5 Hz is not certain.

With the cycle gone, wider windows and tolerant links both seem to help. Tolerant links won four of five pairs in the two rentals, by 1.5 Hz on average. Neither was adopted.
The windows add 29 ms to the planned age, which a whole country cannot spare. The rule about queues protects narrow lines, and we had no trial of those without it. Both are the next things to try.

No variant reached 48.5 Hz, so the whole country was not run.

## The whole country, at `8dd3cbd9`

A quarter now [holds the rate](fewer-visits-at-three-sites.md#a-quarter-of-the-country), though lamps still fall. What does the whole show that a quarter does not? We want its rate, what its falls coincide with,
the cost of its servers and supervisors, the loss and return of a data centre, and the time that an operator's commands take. Only 400 machines have its fan-out, and as many chances of a stall.

**It made 44.0 Hz on a bad rental, with 196,000 falls a minute.** The release had made 29.0 Hz with 710,000, on another rental; it did not run on this one. All 133 million saved values equalled the reference.
Bare probes under the lean load had a p99.9 of 91 ms. The median machine lost 11% of its time to the hypervisor, and a tenth lost over 35%. Neighbouring machines' losses were not correlated. This is one run, with seed 172942.

| | Hz | Saved gap, ms | Falls | Lamp-seconds dark | Elections | Handovers | Needless substitutes |
|---|---|---|---|---|---|---|---|
| Calm, 60 s | 44.0 | 904 | 196,445 | 35,092 | 35 | 940 | 1,217 |
| A data centre is cut off, 18 s | 40.9 | 1,064 | 126,770 | 25,009 | 127 | 279 | 71 |
| It has returned, 22 s | 39.1 | 1,229 | 150,869 | 33,211 | 131 | 493 | 907 |

The return opened no era. The cut reached the machines over some seconds.

```text
where the time goes                                   50%      90%     last
calm: 2650 ticks, ms (limit 53000)                  59863    59996    60245  north-02
machines: busy, % of their cores                       29       44       75
  computing: controllers and standbys                  10       15       24
  sending: media                                        4        6       10
  saving: recorders                                     0        3        9
  drivers                                               3        4        7
  supervisors and the rest of ours                      1        1        9
idle while the disk works, %                            0        2       17
idle otherwise, %                                      55       75       93
taken by the hypervisor, %                             11       35       58
packets sent a second                                1368     4185    10930
bare timer's worst delay, ms                           18       59      180
bare fsync's worst time, ms                            33      148      892
bare datagrams' worst delay, ms                        76      182      833
```

The limit is the clocks' 20 ms a tick. There is no tail, since all wait for the same machines. The last four hosts were in the north, and had lost 25 to 53% of their time. Two of them were each other's partners.

What a quarter had not shown:

- **There is no calm second.** In each, up to 17 machines had datagrams that were over 100 ms late, and the longest saved gap was at least 150 ms. The best seconds made 49 to 50 Hz, and still dropped 130 to 1,500 lamps.
- **The far regions have no margin.** In those seconds the median age was 244 ms in the east, 258 in the south, 271 in the west, 316 in the middle and 352 in the north.
- **Leads moved three times a second**, and about 140 hosts counted as late at once. We expected the moves to explain the lost ticks, but a second's rate hardly went with their number (a correlation of -0.1). It went a little more with the number of late machines (-0.3).
- A tick cost 515 us: leaders 156, media 114, recorders 83, standbys 70, drivers 62 and supervisors 18. The busiest recorder wrote 345 GB a day. Reaction through a centre had a p99 of 361 ms.
- `status` took 1.0 and 1.8 s, `why` 1.0 and `events` 1.1. With the data centre cut off they took 1.9, 2.4 and 1.4, and `status` led with a slow link in place of the lost site.
- Reactions of over 3 s come with needless substitutes. By reading, the benchmark pairs such an occupation with the train before it.

## The next question

Proofs are now made beside the interlockings, time-outs are bounded, handovers cost no commit, and queues drain at once. What do those gain in the country, beside the release on the same machines?

**On a good rental, `851b4cb5` made 47.5 Hz where the release made 31.1, and dropped 2% as many lamps.** Both targets are still missed. Bare probes under the lean load had a p99.9 of 23 ms.
Each build ran once, with the fresh seed 25837. All 135 and 32 million saved values equalled the reference.

| | Hz | Age p50, and `plan`'s greatest | Saved gap, ms | Falls a minute | Lamp-seconds dark a minute | Elections and handovers a minute | us a controller-tick | Reaction through a centre, p99 | Busiest recorder, GB a day |
|---|---|---|---|---|---|---|---|---|---|
| The release, calm for 25 s | 31.1 | 422, 441 | 350 | 251,000 | 16,200 | 142, 228 | 841 | 378 | 201 |
| `851b4cb5`, calm for 60 s | 47.5 | 263, 348 | 766 | 5,074 | 1,830 | 129, 265 | 439 | 193 | 115 |

Part of the fewer falls is the margin for relighting, which ends flicker. The dark time does not gain from that, and is 11% of the release's.

| Then | Hz | Saved gap, ms | Falls | Elections, handovers |
|---|---|---|---|---|
| A data centre is cut off for 14 s | 43.8 | 1,160 | 8,876 | 70, 118 |
| It has returned, 16 s | 47.8 | 322 | 1,175 | 9, 35 |

The cut took 2.5 s to reach all machines, so it was a run of partial cuts. The return opened no era.

| Seconds | `status` | `why` | `events` |
|---|---|---|---|
| Calm | 0.93, 0.83 | 0.87 | 1.00 |
| With the data centre cut off | 0.88, 0.93 | 0.88 | 1.17 |
| Beside two full exports on the same client | 3.10, 0.92 | 1.92 | 1.78 |

`set` and the page were not timed.

```text
where the time goes                                   50%      90%     last     The release: 50%   90%  last
calm: 2850 ticks, ms (limit 57000)                  59847    59890    60061
machines: busy, % of their cores                       26       41       61                   37    57    82
  computing: controllers and standbys                   9       14       20
  sending: media                                        4        6        8
  saving: recorders                                     0        4       10
  drivers                                               3        4        6
  supervisors and the rest of ours                      1        1       15
idle while the disk works, %                            0        3       28
idle otherwise, %                                      69       81       93
taken by the hypervisor, %                              1       12       58                    1     9    60
packets sent a second                                 780     2811    10570                 1486  5439 18002
bare timer's worst delay, ms                            2       18       90
bare fsync's worst time, ms                             7       40      384
bare datagrams' worst delay, ms                        25       81      386
```

The run took 5% over its limit of 20 ms a tick, and has no tail. Machines mostly wait, and **on a good rental they now wait for our own takeovers.** Half of the seconds made 49 Hz or more.

- **One needless election caused 4,233 of the 5,074 falls.** An interlocking moved while no probe on its two hosts was over 85 ms late. Its new host was late while it replayed, so the lead moved back 640 ms later.
- **The last two hosts were partners with 2 and 3% of stolen time.** All 24 leads left one of them at once, for a driver that was late. The other then ran flat out at real-time priority, its bare datagrams were 386 ms late, and it lost the leads again a second later.
- Of 394 leads that moved in the calm minute, 157 lacked a driver, 110 were out of touch, 93 went home, 19 were silent and 15 were handed over for strain.

## Before the release

Two questions need 640 controllers at their full rate, and so all of a machine of 32 cores. Do all promises hold there under every fault of `chaos`? And what does the full-size simulator, on the stalls and stolen time
that three sites recorded, say of leads that leave a host whose time is stolen? One rented machine answers both.

The last build then runs at three sites and in the country, in turn with the release. Do its lamps stay lit for longer than a minute's run shows, beside clients too, and does the rule on stolen time, which no local machine can provoke, gain anything?

**The country held 48.7 Hz for five minutes, and still dropped 548 lamps a minute.** [The figures of 0.7.0](figures-of-0.7.md) has both rentals, and [the check from outside](outside-check-0.7.md) has `chaos`.
