# The remedies for stalls, on real machines

## The question

The reserve, the leads that leave and the hosts' time-outs were all chosen on replayed stalls, which a design's own load does not change. What do they gain by themselves on real machines, before any tick is cheaper?
And does a site that returns still stop the others? One machine has no late datagrams, so the smallest cluster that answers is the target's own: 63 one-core machines and a client.

## The answer

**The median rate rose by a sixth, and the target of 48.5 Hz is missed.** `junctions` made 42 to 45 Hz, where the release made 33 to 42. Lamps still fall by the ten thousand, and `line` gained nothing.
The machines are as busy as before, and a few of them are full. No way of waiting helps those.

## Method

`lockstep-bench` ran 640 controllers with standbys, drivers and default settings, on 21 one-core machines at each of three sites, with round trips of 10 ms and an MTU of 1,500. Each run had 60 calm seconds, and builds took turns on the same machines with the same fresh seeds.
In every run below, every saved value and every value that a driver got equalled the reference.

| Build | Is |
|---|---|
| Release | `f04df5c6` |
| Stalls | `1b6f6e79`: the [reserve](reserve.md), the leads that leave, the inherited ticks, the hosts' time-outs and the first rules for a returning site. Nothing in it is meant to save CPU. |
| Cheaper | `79350d0f`: those, a recorder's step that touches only news, rarer echoes, rows that wait for a frame, and services ranked above triggers |
| Cheaper still | `c50d401c`: those, the idle standby, and the end of the creeping ages |

**The rental was bad.** Bare probes under a lean load gave a datagram delay with a p99 of 16 ms and a p99.9 of 55, and one machine lost 56% of its core to the hypervisor even then. It grew worse and better from minute to minute, so a difference of 2 Hz between two runs means little.

## Every calm run

They are in the order in which they ran. Stolen time is that of the machine at the 90th percentile. The age p99 was at the limit of 500 ms in all runs but those of `line`, where it was 461 and 463.

| Kind, seed | Build | Hz | Age p50, ms | Falls | Elections after a silence | Handovers | Longest saved gap, ms | us a controller-tick | Stolen, % |
|---|---|---|---|---|---|---|---|---|---|
| `junctions`, 1 | Stalls | 45.3 | 440 | 56,928 | 28 | 405 | 368 | 722 | 37 |
| | Release | 33.4 | the limit | 106,265 | 98 | 96 | 1,025 | 959 | 42 |
| `line` | Stalls | 47.8 | 174 | 316 | 14 | 206 | 324 | 646 | 41 |
| | Release | 48.3 | 173 | 203 | 50 | 147 | 460 | 638 | 26 |
| `stations` | Stalls | 47.9 | 424 | 18,976 | 43 | 202 | 462 | 673 | 19 |
| | Release | 38.7 | the limit | 74,176 | 117 | 135 | 570 | 813 | 34 |
| `junctions`, 1 | Cheaper | 45.0 | 448 | 30,512 | 88 | 210 | 576 | 728 | 27 |
| `junctions`, 2 | Release | 38.0 | the limit | 95,299 | 135 | 100 | 675 | 850 | 35 |
| | Stalls | 42.0 | the limit | 113,013 | 131 | 364 | 716 | 807 | 44 |
| | Cheaper | 43.7 | the limit | 68,397 | 74 | 278 | 580 | 747 | 44 |
| `junctions`, 1 | Cheaper still | 44.0 | 488 | 57,428 | 100 | 310 | 515 | 736 | 43 |
| | The same with no real-time priority | 27.7 | the limit | 4,229, as lamps stayed dark | 120 | 314 | 636 | 1,026 | 31 |
| `junctions`, 3 | Release | 42.2 | the limit | 38,643 | 51 | 111 | 460 | 775 | 24 |
| | Stalls | 44.7 | the limit | 64,240 | 84 | 309 | 597 | 763 | 41 |
| | Cheaper still | 45.4 | 443 | 37,250 | 86 | 248 | 520 | 710 | 32 |
| `junctions`, 2 | Cheaper still, with no real-time priority | 31.7 | the limit | 27,716 | 195 | 227 | 814 | 926 | 39 |
| | Cheaper still, with a profiler on three machines | 44.0 | 466 | 51,146 | 44 | 190 | 490 | 734 | 37 |

| `junctions`, the median of three and the worst | Hz | Falls a minute | Elections |
|---|---|---|---|
| Release | 38.0 (33.4) | 95,299 (106,265) | 98 (135) |
| Stalls | 44.7 (42.0) | 64,240 (113,013) | 84 (131) |
| Cheaper still | 44.0 (44.0) | 51,146 (57,428) | 86 (100) |
| Simulated for the first two, on another rental's stalls | 44.4 and 48.5 | 20,500 and 820 | |
| The target on a bad rental | 48.5 | 4,800 | 10 |

The simulator had the gain about right, and was again too kind to both builds. With two of three seeds, the remedies alone dropped *more* lamps than the release, on machines that were then more stolen from.
A lamp can also stay dark for longer: the longest wait of a lamp was 6, 15 and 7 s with the remedies alone, against 6, 3 and 2.

## Where the time goes

This is `junctions` with seed 3 and the last build, as `lockstep-bench report` prints it.

```text
where the time goes                                   50%      90%     last
calm: 2700 ticks, ms (limit 54000)                  59364    59436    59482  h43
machines: busy, % of their cores                       56       70       82  h1
  computing: controllers and standbys                  11       16       22  h1
  sending: media                                        7        8       13  h1
  saving: recorders                                     8       10       12  h45
  drivers                                               4        5        5  h58
  supervisors and the rest of ours                      2        3        9  h0
  interrupts, which overlap those                       4        5        6  h40
idle while the disk works, %                            2        3        5  h34
idle otherwise, %                                      29       44       58  h39
taken by the hypervisor, %                              7       32       53  h22
packets sent a second                                1733     2457     3076  h43
this program, ms of CPU a second                       14       18       20  h15
bare timer's worst delay, ms                           21       69      149  h5
bare fsync's worst time, ms                            60      221      955  h5
bare datagrams' worst delay, ms                        88      299      956  h45
among the last: h43, 59482 ms; 77% busy, 10% stolen; worst timer 39, fsync 121, network 371 ms
among the last: h23, 59472 ms; 45% busy, 41% stolen; worst timer 52, fsync 220, network 203 ms
among the last: h1, 59462 ms; 82% busy, 17% stolen; worst timer 21, fsync 126, network 55 ms
among the last: h22, 59447 ms; 42% busy, 53% stolen; worst timer 108, fsync 471, network 335 ms
among the last: h27, 59442 ms; 69% busy, 4% stolen; worst timer 99, fsync 20, network 108 ms
ticks that the mean stream lost: 270; 87 beside the fsync of h5, 74 beside the network of h5, 25 beside the network of h43, 18 beside the fsync of h38, 16 beside the fsync of h22
```

The limit is the clocks' 20 ms a tick. **There is no tail**: all hosts finish within a few ticks of each other, since all wait for the same late machines, and those are not the ones that finish last.

Samples of three machines, for 20 s of the last run, divide a core like this. Waits for the hypervisor count where they struck.

| Who | % of the core | Of that, in the kernel, % | What stands out |
|---|---|---|---|
| Nobody | 48.8 | | |
| The network's tunnel, and the kernel's workers | 17.9 | 78 | We take most of it to go with the number of packets, but did not vary that. |
| 10 controllers | 8.0 | 7 | Nothing is over a tenth. |
| The recorder's loop | 7.1 | 43 | Nothing is over 3%. |
| The medium | 5.4 | 33 | One search by `try_fold` takes 8%. |
| The driver | 4.0 | 25 | Its look at every lamp takes a quarter. |
| 10 standbys | 2.9 | 16 | Hashing takes 16%. |
| The supervisor and the other threads | 3.2 | | |
| The benchmark | 1.6 | | |

So **packets are probably the largest single cost**, at twice what the leaders take. The median machine sends 1,600 to 1,900 a second in every build.

## A host and a site are cut off

`line` ran for 75 s. One host was cut off for 8 s, and later a whole site for 8 s. By then h5, h16 and h38 had no idle time in most seconds, with either build.

| The last build | Hz | Saved gap, ms | Falls | Elections | Handovers |
|---|---|---|---|---|---|
| Calm | 37.4 | 960 | 2,025 | 52 | 99 |
| The host is cut off | 38.5 | 625 | 509 | 33 | 2 |
| It has returned | 36.9 | 1,888 | 4,219 | 86 | 68 |
| The site is cut off | 4.5 | 6,085 | 1,123 | 211 | 25 |
| It has returned | 14.6 | **16,083** | 3,625 | 30 | 193 |

Every value was right, and **no era was opened**. But every stream still stood still for about six seconds after the return. The full machines held recorders of three zones, which needed them while the site was away. We did not trace what ended the stop.

The release has no figures. Twenty seconds after the return it was still opening an era, so its `export` failed.

## What went wrong, and what we guessed wrongly

- **Leads keep landing on full machines.** h38 handed its leads over, and got them back within a second, again and again: by an election, or because the other instance "lacked a driver" when that was only late. Only the steward heeds strain. Some departures were for cells that were 2 ms late.
- **A host that takes guests fills up**, and its supervisor then stands still for seconds, so the steward that should relieve it does not run. `stop` gave up on such a host in three runs, and left it running.
- **We guessed that real-time priority starves the tunnel**, which has none. Without it the bare datagrams' worst delay did fall, from about a second to 0.3 and 0.4 s, but the rate fell to 28 and 32 Hz.
- **The first savings of CPU did not show.** The recorder took 174 to 179 us a controller-tick, against 168 to 181 before. Only the standbys gained, from about 118 to 95.
- **The report blames disks too readily.** A stolen machine's fsync is its longest probe, so most lost ticks are booked to it. In the first run, the seconds' gaps went with the worst fsync by only 0.30, and with a zone's second-worst probe by 0.44.
- Twelve minutes of the rental were lost, when one host outlived its trial and so missed all later ones. Give each trial a fixed slot.

## What stands in the way

In the order that these figures suggest:

1. Fewer packets, which are up to a third of all that a machine does.
2. A full host must shed load by itself. Its triggers cost the same when nothing moves, so its standbys and then its leaders must rest.
3. One judgement of strain for every move of a lead: elections, notes about drivers and going home too. It should know how much room the partner has.
4. A cheaper leader, recorder, medium and driver, of which none is over a sixth of the load.
