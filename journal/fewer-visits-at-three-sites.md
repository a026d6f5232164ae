# Cheaper ticks and fewer datagrams, on real machines

## The questions

1. What do the flat engine, the cheaper trigger, fewer visits to peers and resting hosts gain together at three sites, and where does the time go then? That takes the target's own 63 one-core machines and a client.
2. What holds a country back, once those are in? A quarter of it, on 100 machines, is the smallest that has its shape.
3. After a stall, lamps stay at the limit for a second or two, since the planned age and a full reserve add up to 495 ms. Does a reserve of 4 or 2 rows drop fewer lamps than one of 8, and what rate does it cost?

## The answers

- **On a good rental the rate is about on target, and on a bad one it is not.** `junctions` made 48.3 to 48.9 Hz where the release made 47.3 to 48.2, and 41 to 46 Hz on the bad rentals, where the release made 39 to 44.
- **A quarter of the country made 48.5 Hz on a good rental, for the release's 43.6**, but still dropped 4,370 lamps in a minute. A data centre's return stopped nothing.
- **A tick costs a quarter less, where the target is 60%.** The median machine is 42% busy for 55%, and sends 30% fewer packets.
- **`junctions` drops as many lamps as the release, or more.** Its ages are 70 ms lower, but a full reserve adds 160. `stations` dropped 59 for 51,945.
- **Machines now mostly wait, and the bottleneck is age.** A lamp that is 280 ms old falls at any stall of 220, and single hosts stall for longer than that every minute.
- **Some of the worst stalls were our own.** A recorder spun for 950 ms at real-time priority, in the release too. Bare probes booked that to the network.

## Method

It is that of [the first runs](stalls-at-three-sites.md#method). Every saved value, and every value that a driver got, equalled the reference in every run. The rows are in the order in which they ran, and times are in ms.
Busy and packets are of the median machine, and stolen time is of the machine at the 90th percentile. Elections are those after a silence.

| Build | Is |
|---|---|
| Release | `f04df5c6` |
| Early | `04d91a5e`: the flat engine with its new link cells, triggers that work only on changes, drivers that the medium wakes, fewer visits to peers, and hosts that rest |
| Later | `5278a043`: those, the recorder's direct writes and longer steps, shared hops, hot code side by side, and a cheaper supervisor |
| Last | `8dd3cbd9`: those, no spinning channels, and every journal record read back again |

*Packets* are those of a machine's busiest device, which is the tunnel's loopback. In the first rental the median machine's own UDP was 902 datagrams a second, for the release's 1,113, and its TCP was 45 segments.

## Three sites

The first rental was good: bare probes under a lean load gave a delay with a p99.9 of 29 ms. Its runs took 45 s. The release did better on `junctions` here. About 650 of the early build's 806 falls came from one spin.

| Kind, seed | Build | Hz | Age p50 | Age p99 | Falls | Elections | Handovers | Saved gap | us a controller-tick | Busy, % | Packets a second | Stolen, % |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `junctions`, 1 | Early | 48.71 | 276 | the limit | 806 | 21 | 21 | 522 | 512 | 46 | 1,446 | 8 |
| `junctions`, 1 | Release | 49.49 | 305 | 492 | 425 | 1 | 10 | 265 | 613 | 53 | 1,598 | 7 |
| `line` | Early | 49.73 | 133 | 203 | 0 | 0 | 0 | 199 | 480 | 43 | 1,168 | 10 |

The second rental was good too, with a p99.9 of 28 ms. Its runs took 60 s.

| Kind, seed | Build | Hz | Age p50 | Age p99 | Falls | Elections | Handovers | Saved gap | us a controller-tick | Busy, % | Packets a second | Stolen, % |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `junctions`, 1 | Later | 48.33 | 277 | the limit | 12,253 | 20 | 16 | 432 | 454 | 40 | 1,163 | 11 |
| `junctions`, 1 | Release | 47.52 | 341 | the limit | 13,750 | 27 | 60 | 281 | 609 | 55 | 1,656 | 9 |
| `junctions`, 2 | Later | 48.92 | 289 | the limit | 1,056 | 0 | 29 | 305 | 464 | 42 | 1,162 | 11 |
| `junctions`, 2 | Release | 48.23 | 351 | the limit | 935 | 35 | 51 | 485 | 605 | 57 | 1,663 | 8 |
| `junctions`, 3 | Later | 48.73 | 257 | the limit | 11,227 | 0 | 20 | 416 | 451 | 42 | 1,150 | 6 |
| `junctions`, 3 | Release | 47.33 | 355 | the limit | 3,827 | 35 | 31 | 439 | 612 | 54 | 1,670 | 10 |
| `line` | Later | 49.38 | 134 | 263 | 10 | 0 | 21 | 280 | 422 | 38 | 1,048 | 8 |
| `line` | Release | 48.95 | 149 | 357 | 53 | 29 | 23 | 310 | 548 | 51 | 1,514 | 6 |
| `stations` | Later | 49.32 | 302 | 463 | 59 | 10 | 40 | 224 | 443 | 42 | 1,341 | 5 |
| `stations` | Release | 46.45 | 476 | the limit | 51,945 | 31 | 44 | 380 | 626 | 57 | 1,799 | 6 |

| us a controller-tick in `junctions`, the median of three | Leaders | Standbys | Recorders | Media | Drivers | Supervisors |
|---|---|---|---|---|---|---|
| Release | 162 | 76 | 146 | 112 | 72 | 33 |
| Later | 121 | 47 | 105 | 108 | 51 | 17 |

The third rental was **bad**, with a p99.9 of 75 ms. The release did not run on it. Its runs took 60 s.

| Kind, seed | Build | Hz | Age p50 | Age p99 | Falls | Elections | Handovers | Saved gap | us a controller-tick | Busy, % | Packets a second | Stolen, % |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `junctions`, 1 | Later, reserve 4 | 44.57 | 423 | the limit | 24,565 | 10 | 103 | 370 | 524 | 42 | 1,263 | 32 |
| `junctions`, 1 | Later | 45.17 | 436 | the limit | 34,993 | 8 | 99 | 392 | 532 | 44 | 1,273 | 38 |
| `junctions`, 1 | Later, reserve 2 | 44.88 | 395 | the limit | 21,372 | 0 | 134 | 433 | 525 | 43 | 1,334 | 30 |
| `junctions`, 3 | Later, reserve 4 | 45.12 | 412 | the limit | 20,116 | 10 | 131 | 663 | 518 | 44 | 1,254 | 41 |
| `junctions`, 3 | Later | 44.92 | 388 | the limit | 34,923 | 0 | 133 | 490 | 530 | 44 | 1,262 | 38 |
| `junctions`, 3 | Later, reserve 2 | 45.85 | 370 | the limit | 17,245 | 1 | 73 | 816 | 527 | 46 | 1,210 | 37 |

**There, a reserve of 8 rows bought no rate over one of 2, and dropped 1.6 to 2 times as many lamps.** The simulator had promised 9 Hz from the wide windows. On the next rental 2 rows dropped fewer lamps in two pairs of three. No good rental has been tried, so the default is unchanged.
In these runs the reaction's p99 was over 3 s, and so was the longest reaction in both runs of the country. We have not found out whether trains queue, or whether the benchmark pairs a missed train with the next.

The fourth rental was **bad** too, with a p99.9 of 82 ms. Its runs took 60 s.

| Kind, seed | Build | Hz | Age p50 | Age p99 | Falls | Elections | Handovers | Saved gap | us a controller-tick | Busy, % | Packets a second | Stolen, % |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `junctions`, 1 | Last | 41.33 | 417 | the limit | 18,730 | 8 | 69 | 497 | 544 | 40 | 1,301 | 31 |
| `junctions`, 1 | Release | 43.58 | 453 | the limit | 31,683 | 57 | 91 | 450 | 674 | 51 | 1,724 | 22 |
| `junctions`, 1 | Last, reserve 2 | 41.78 | 468 | the limit | 29,174 | 0 | 135 | 678 | 532 | 39 | 1,237 | 25 |
| `junctions`, 2 | Last | 45.58 | 363 | the limit | 34,514 | 0 | 74 | 451 | 492 | 41 | 1,213 | 31 |
| `junctions`, 2 | Release | 38.72 | the limit | the limit | 64,307 | 98 | 149 | 746 | 726 | 49 | 1,702 | 30 |
| `junctions`, 2 | Last, reserve 2 | 43.38 | 431 | the limit | 31,068 | 13 | 96 | 777 | 523 | 40 | 1,232 | 30 |
| `junctions`, 3 | Last | 44.20 | 432 | the limit | 44,592 | 7 | 113 | 831 | 511 | 40 | 1,284 | 40 |
| `junctions`, 3 | Release | 42.85 | 416 | the limit | 24,527 | 70 | 82 | 785 | 673 | 51 | 1,680 | 28 |
| `junctions`, 3 | Last, reserve 2 | 46.98 | 350 | the limit | 10,620 | 0 | 72 | 434 | 481 | 40 | 1,249 | 31 |

- The medians are 44.2 Hz and 34,514 falls, against the release's 42.9 and 31,683. The rental changed more from minute to minute than the builds differ, and the release won one pair of three.
- Elections fell to a tenth, from a median of 70 to 7.
- No recorder spun in the seven runs of the last build, and two did in the release's three.
- **Some lamps stayed dark for 18 s and 9 s** in two runs of the last build, where the release's worst was 3.6 s. A railway that is held under its rate keeps its reserve full. With 2 rows the worst was 3.7 s here, but 6.3 on the third rental.
- The recorders took 119 to 133 us, for the release's 161 to 170.

### A host and a site are cut off

This is `line` with the later build, on the third rental. Each cut lasted 8 s. A first try on the second rental was lost, since we gave it bundles that had begun before.

| | Hz | Saved gap | Falls | Elections | Handovers |
|---|---|---|---|---|---|
| Calm | 45.9 | 304 | 144 | 0 | 50 |
| The host is cut off | 47.0 | 272 | 1 | 20 | 9 |
| It has returned | 48.1 | 308 | 39 | 0 | 10 |
| The site is cut off | 44.9 | 618 | 204 | 199 | 0 |
| It has returned | 45.7 | **1,503** | 2,131 | 0 | 52 |

This is the last build, on the fourth rental.

| | Hz | Saved gap | Falls | Elections | Handovers |
|---|---|---|---|---|---|
| Calm | 48.3 | 198 | 0 | 0 | 40 |
| The host is cut off | 47.3 | 288 | 1 | 10 | 10 |
| It has returned | 48.8 | 255 | 0 | 0 | 0 |
| The site is cut off | 41.1 | **872** | 1,406 | 232 | 11 |
| It has returned | 47.9 | 272 | 107 | 10 | 40 |

The targets are 200 and 300 ms with no fall, and no gap at a return. Before hosts could rest, the site's loss and return left 6 and 16 s, on another bad rental.

## A quarter of the country

It had 1,250 controllers on 100 machines of 1 to 8 cores, with the generated round trips between all eight sites and 0.1% loss. The rental was bad, with a p99.9 of 85 ms. The early build ran for 55 s, and the release for 40.
Four hosts started 10 s late in both, by our script's mistake, and the deployment began once they were up. The early run also had a profiler on five machines, and three commands of an operator.

| Kind, seed | Build | Hz | Age p50 | Age p99 | Falls | Elections | Handovers | Saved gap | us a controller-tick | Busy, % | Packets a second | Stolen, % |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `country` | Early | 48.04 | 293 | the limit | 2,573 | 15 | 131 | 390 | 456 | 29 | 1,256 | 16 |
| `country` | Release | 44.30 | 335 | the limit | 2,058 | 23 | 43 | 330 | 613 | 34 | 1,615 | 10 |

Reaction through a centre had a p99 of 304 ms, for 343. The busiest recorder wrote 235 GB a day, for 263. `status` answered in 0.56 s and `events` in 0.46.
Several leads moved because a leader "lacked a driver" or was "out of touch" after a single stall, and one pair passed its leads back and forth.

A second rental of the same shape was good, with a p99.9 of 30 ms. The last build ran calmly for 63 s, and then a data centre was cut off for 8 s. The release ran calmly for 60 s. Each ran once.

| Kind, seed | Build | Hz | Age p50 | Age p99 | Falls | Elections | Handovers | Saved gap | us a controller-tick | Busy, % | Packets a second | Stolen, % |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `country` | Last | 48.52 | 262 | the limit | 4,370 | 0 | 93 | 376 | 432 | 29 | 1,193 | 15 |
| `country` | Release | 43.62 | 347 | the limit | 5,556 | 27 | 83 | 390 | 642 | 41 | 1,581 | 12 |

| The last build | Hz | Saved gap | Falls | Elections |
|---|---|---|---|---|
| The data centre is cut off | 48.3 | 334 | 1,158 | 1 |
| It has returned | 48.3 | 376 | 1,022 | 1 |

The return left no longer a gap than calm running did. In the calm time, reaction through a centre had a p99 of 212 ms, for the release's 304, and the busiest recorder wrote 174 GB a day, for 640. That release figure is over twice its other one, and we do not know why.
A lamp was dark for up to 2.6 s, against the release's 0.7.

## Where the time goes

The limit is the clocks' 20 ms a tick. This is `junctions` with seed 2 and the later build, on the second rental.

```text
where the time goes                                   50%      90%     last
calm: 2950 ticks, ms (limit 59000)                  60219    60240    60270  h60
machines: busy, % of their cores                       42       60       71  machine 2
  computing: controllers and standbys                   8       12       14  machine 2
  sending: media                                        5        7       11  machine 2
  saving: recorders                                     5        6        7  machine 20
  drivers                                               3        3        3  machine 20
  supervisors and the rest of ours                      1        1        7  machine 0
  interrupts, which overlap those                       3        5        6  machine 2
idle while the disk works, %                            3        3        4  machine 32
idle otherwise, %                                      50       63       69  machine 8
taken by the hypervisor, %                              2       11       34  machine 27
packets sent a second                                1162     2340     2719  machine 2
this program, ms of CPU a second                       14       16       18  machine 30
bare timer's worst delay, ms                           10       38       98  machine 16
bare fsync's worst time, ms                            17       58      279  machine 54
bare datagrams' worst delay, ms                        34      103      273  machine 54
among the last: h60, 60270 ms; 55% busy, 1% stolen; worst timer 10, fsync 10, network 23 ms
among the last: h62, 60262 ms; 49% busy, 15% stolen; worst timer 50, fsync 63, network 103 ms
among the last: h52, 60251 ms; 39% busy, 11% stolen; worst timer 49, fsync 38, network 60 ms
among the last: h58, 60245 ms; 39% busy, 3% stolen; worst timer 6, fsync 14, network 72 ms
among the last: h48, 60242 ms; 44% busy, 1% stolen; worst timer 5, fsync 17, network 26 ms
ticks that the mean stream lost: 56; 12 beside the network of machine 54, 12 beside the fsync of machine 6, 6 beside no late probe, 5 beside the network of machine 16, 5 beside the network of machine 0
```

This is the quarter of the country, with the last build. The two rows of faults are the cut and the return.

```text
where the time goes                                   50%      90%     last
calm: 3050 ticks, ms (limit 61000)                  62767    62801    62832  north-04
fault: 400 ticks, ms (limit 8000)                    8156     8204     8244  north-07
fault: 700 ticks, ms (limit 14000)                  14332    14403    14480  middle-02
machines: busy, % of their cores                       29       42       68  machine 51
  computing: controllers and standbys                  10       14       25  machine 51
  sending: media                                        4        5        8  machine 51
  saving: recorders                                     0        3        6  machine 7
  drivers                                               3        4        6  machine 51
  supervisors and the rest of ours                      1        1        2  machine 7
  interrupts, which overlap those                       2        3        4  machine 51
idle while the disk works, %                            0        2        6  machine 7
idle otherwise, %                                      67       79       91  machine 14
taken by the hypervisor, %                              1       15       60  machine 57
packets sent a second                                1193     2724     9627  machine 2
this program, ms of CPU a second                       16       22       41  machine 57
bare timer's worst delay, ms                            3       30       82  machine 69
bare fsync's worst time, ms                            12       71      199  machine 57
bare datagrams' worst delay, ms                        43       99      298  machine 57
among the last: north-04, 62832 ms; 43% busy, 1% stolen; worst timer 8, fsync 11, network 18 ms
among the last: north-07, 62830 ms; 27% busy, 2% stolen; worst timer 3, fsync 6, network 16 ms
among the last: middle-02, 62825 ms; 41% busy, 15% stolen; worst timer 21, fsync 118, network 67 ms
among the last: north-06, 62824 ms; 34% busy, 1% stolen; worst timer 2, fsync 3, network 16 ms
among the last: middle-01, 62816 ms; 24% busy, 3% stolen; worst timer 5, fsync 6, network 16 ms
ticks that the mean stream lost: 88; 14 beside the network of machine 73, 11 beside the network of machine 57, 10 beside the network of machine 48, 9 beside the fsync of machine 27, 7 beside the network of machine 27
```

Neither has a tail, since all hosts wait for the same late machines. In profiles of three one-core machines, our processes took 15 to 28% of the core, the tunnel 6 to 12%, and the kernel's workers 3 to 7%.

## What stands in the way

1. [Age](where-the-age-goes.md), and the second or two for which a full reserve keeps it at the limit after a stall.
2. Machines that lose a third of their core or more. On the bad rentals a tenth of them did, so many pairs and zones had no sound host to turn to.
3. The media, which cost as much as before, and the hubs' hosts, which still send over twice the median's datagrams.
4. A site's loss, which leaves 600 to 900 ms on a bad rental. Strained hosts have a long time-out, which we suspect.

## The next question

What do a bounded time-out, a reserve that drains at once and a margin for relighting gain on the same 63 machines, beside `8dd3cbd9` and the release?

The rental was **bad**, with a p99.9 of 68 ms. *New* is `cab4e95b`, whose margin for relighting was a fifth of the limit. Each run took 45 s, and every value equalled the reference.

| `junctions` | Hz | Age p50 | Falls | Lamp-seconds dark | Elections | Handovers | Saved gap | us a controller-tick | Busy, % |
|---|---|---|---|---|---|---|---|---|---|
| New, seed 1 | 46.2 | 367 | 3,211 | 1,500 | 12 | 53 | 394 | 532 | 46 |
| `8dd3cbd9`, seed 1 | 46.7 | 360 | 15,396 | 633 | 3 | 47 | 344 | 535 | 45 |
| New, seed 2 | 46.2 | 340 | 2,791 | 1,437 | 43 | 66 | 477 | 545 | 47 |
| Release, seed 1 | 38.1 | the limit | 61,046 | 8,498 | 84 | 94 | 925 | 841 | 58 |

**The margin cut the falls to a fifth, but lamps were dark for over twice as long.** So it is now a tenth of the limit. Neither the rate nor the ages gained.
In `line`, a host's cut left 328 ms and its return 432, and a site's 596 and 504. Its calm gap was 362.

### Controllers without real-time priority

Falls came with one host whose bare fsync and datagrams were 200 to 450 ms late, while its real-time timer was under 130. So we guessed that our controllers starve the kernel's workers and the tunnel, and should rank below them.
A script changed the controllers' policy on all machines every 6 s, eight times round in one run. Runs in turn would drown in the rental's changes.

| Controllers | Hz | The worst and best of 8 spans | Age p50 | Bare timer, fsync and datagrams, p99 in ms | Leads moved |
|---|---|---|---|---|---|
| Real-time | 46.3 | 44, 48 | 382 | 43, 153, 140 | 67 |
| Ordinary | 41.9 | 37, 46 | 458 | 47, 101, 100 | 191 |
| Ordinary, niceness -8 | 41.6 | 38, 43 | 498 | 46, 132, 91 | 232 |

The guess was half right: the probes gained a third. But late controllers cost more than late datagrams, so the priorities stay.

## With bounded stalls and cheap handovers

What do those give at three sites, in turn with the release on fresh seeds?

**On a bad rental `junctions` made 48.1 Hz for the release's 45.8, with 4% of its falls and 7% of its dark time.** The rate of 48.5 Hz is still missed, and elections are no fewer than the release's.
The probes' p99.9 was 65 ms. *New* is `b883124a`. The seeds are from 225240 on, and every value equalled the reference. `junctions` ran for 60 s at a time, and `stations` for 45.

| Run | Hz | Age p50 | Falls | Lamp-seconds dark | Needless substitutes | Elections | Handovers | Saved gap | us a controller-tick | Busy, % | Packets a second |
|---|---|---|---|---|---|---|---|---|---|---|---|
| New, seed 1 | 48.13 | 311 | 833 | 112 | 35 | 50 | 80 | 296 | 452 | 40 | 1,152 |
| Release | 47.30 | 385 | 10,372 | 996 | 71 | 35 | 73 | 394 | 608 | 50 | 1,690 |
| New, seed 2 | 47.63 | 319 | 1,248 | 98 | 83 | 56 | 110 | 295 | 465 | 39 | 1,280 |
| Release | 45.77 | 424 | 20,743 | 1,457 | 84 | 73 | 31 | 338 | 640 | 51 | 1,649 |
| New, seed 3 | 48.45 | 286 | 694 | 47 | 51 | 58 | 56 | 309 | 466 | 40 | 1,213 |
| Release | 45.13 | 438 | 28,071 | 2,660 | 116 | 41 | 70 | 360 | 647 | 51 | 1,701 |
| New, `stations` | 48.00 | 343 | 2,812 | 770 | 191 | 51 | 59 | 298 | 473 | 41 | 1,415 |

The age's p99 was the limit in each. The longest gap is now about 300 ms in every run, although bare datagrams were up to 893 ms late. That is what the bounded time-out has bought with its elections.

| `line`, once, with cuts of 8 s | Hz | Age p99 | Saved gap | Falls | Elections |
|---|---|---|---|---|---|
| Calm, 33 s | 48.45 | 392 | 268 | 18 | 26 |
| A host is cut off | 48.0 | 332 | 250 | 0 | 20 |
| It has returned | 49.0 | 285 | 160 | 0 | 0 |
| A site is cut off | 48.0 | the limit | 344 | 23 | 225 |
| It has returned | 49.0 | 311 | 204 | 0 | 5 |

The targets of 200 and 300 ms are missed by about 50, on machines whose calm gap was 268. Neither return left a longer gap than that.
