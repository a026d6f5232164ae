# The figures of 0.7.0

These are the runs behind [the performance page](../docs/performance.md). Every value of every run that is listed here equalled the reference. Times are in ms, and CPU is in us a controller-tick. *The release* is `f04df5c6`.

## One machine

`lockstep-bench run KIND --seconds 10 --warm-up 2` ran the release and `84ba9bf4` in turn on 32 cores, with the seeds 93170 to 93172. Each cell has the three seeds.

| Kind and build | Hz | Age p99 | Reaction p99 on one controller | Through a shared stage | CPU | Thousand packets a second | GB a day | Falls |
|---|---|---|---|---|---|---|---|---|
| `junctions`, the release | 49.8, 49.8, 49.8 | 123, 147, 121 | 31, 30, 30 | 61, 87, 65 | 376, 358, 336 | 59, 58, 63 | 90, 109, 90 | 0 |
| `junctions` | 49.8, 49.7, 49.8 | 143, 155, 127 | 32, 31, 33 | 74, 90, 67 | 243, 257, 242 | 55, 51, 58 | 89, 104, 88 | 0 |
| `line`, the release | 49.8, 49.7, 49.8 | 109, 109, 106 | 28, 29, 30 | 48, 49, 49 | 296, 308, 294 | 35, 35, 35 | 80, 80, 79 | 0 |
| `line` | 49.8, 49.9, 49.8 | 110, 109, 108 | 32, 32, 32 | 51, 52, 52 | 199, 192, 198 | 26, 25, 25 | 86, 86, 86 | 0 |
| `telemetry`, the release | 49.8, 49.8, 49.8 | 114, 113, 112 | 33, 32, 34 | 53, 52, 53 | 454, 442, 422 | 43, 43, 43 | 98, 86, 93 | 0 |
| `telemetry` | 49.8, 49.8, **28.0** | 119, 117, 500 | 34, 34, 3,465 | 55, 54, 949 | 329, 316, 582 | 33, 33, 28 | 85, 85, 168 | 0, 0, **5,703** |

In the round of that last run, the machine's virtual cores waited 500 s for their host, where they waited under 2 s in every other round. Its bare timers were up to 48 ms late.

| `junctions --deaths 1` | Saved gap | Lamp gap | Saved gap at the return |
|---|---|---|---|
| The release | 118, 131, 109 | 183, 172, 136 | 65, 65, 60 |
| `84ba9bf4` | 142, 128, 124 | 165, 177, 162 | 50, 71, 64 |

[Every other kind](a-third-cheaper-on-one-machine.md#every-kind-at-640-controllers) ran once.

## The baseline and HELICS

`scripts/bench` ran `3a73aed` and `6daf81ea` in turn on 32 cores, for 6 and 8 s, with the seeds 61520 to 61522. These runs have no standbys or drivers.

| | Hz | CPU |
|---|---|---|
| `junctions` at `3a73aed` | 24.86, 24.77, 24.47 | 200, 197, 220 |
| `junctions` | 49.52, 49.27, 49.67 | 119, 123, 112 |
| `line` | 49.63, 49.76, 49.78 | 99, 106, 108 |
| `scripts/bench-helics --hz 50` | 35.01, 32.40, 31.56 | 1,292, 1,312, 1,323 |

## Three sites

The release and `6daf81ea` ran in turn on the same 63 machines, for 60 s each, with the seeds 149861 to 149869. The rental was good: bare probes had a p99.9 of 10 ms at its start, and of 39 over both probes.
[Stolen time](stolen-time.md#on-rented-machines) has a third build in the same rental, and the causes of the falls.

| Kind and build | Hz | Age p99 | `plan`'s age | Falls | Lamp-seconds dark | Elections | Handovers | CPU | Median machine: busy, % | Its packets a second |
|---|---|---|---|---|---|---|---|---|---|---|
| `line`, the release | 49.45, 49.12, 48.83 | 301, 339, 366 | 221, 212, 216 | 2, 6, 22 | 0, 0, 1 | 16, 23, 75 | 15, 76, 58 | 606, 584, 572 | 52, 51, 49 | 1,542, 1,519, 1,534 |
| `line` | 49.57, 49.52, 49.75 | 236, 223, 218 | 221, 218, 232 | 2, 0, 0 | 0, 0, 0 | 6, 3, 9 | 38, 40, 12 | 458, 447, 432 | 38, 35, 35 | 1,077, 1,062, 1,056 |
| `junctions`, the release | 48.47, 45.05, 45.42 | the limit | 350, 342, 367 | 3,216, 15,821, 8,019 | 124, 1,850, 2,581 | 20, 58, 84 | 31, 64, 58 | 634, 680, 667 | 53, 54, 53 | 1,525, 1,737, 1,708 |
| `junctions` | 49.60, 49.67, 49.08 | 405, 360, 427 | 342, 321, 349 | 0, 0, 94 | 0, 0, 8 | 3, 0, 29 | 35, 21, 59 | 473, 468, 477 | 38, 39, 40 | 1,182, 1,176, 1,205 |
| `stations`, the release | 44.77, 48.77, 47.50 | 500, 491, 500 | 381, 381, 401 | 19,112, 242, 6,423 | 2,003, 7, 505 | 45, 11, 16 | 31, 23, 46 | 670, 607, 643 | 54, 50, 55 | 1,682, 1,487, 1,595 |
| `stations` | 49.53, 49.70, 49.00 | 500, 400, 500 | 346, 375, 364 | 722, 9, 746 | 113, 0, 49 | 2, 3, 30 | 28, 20, 93 | 479, 461, 475 | 41, 40, 41 | 1,310, 1,301, 1,375 |

All nine runs held 48.5 Hz, and four of the release's did. They had 1,573 falls against 52,863, and 85 elections against 348.

One more run of `line` had two cuts. Each took 1.3 to 1.7 s to reach all machines.

| | Hz | Saved gap | Lamp gap | Falls |
|---|---|---|---|---|
| Calm, 29 s | 49.45 | 192 | 216 | 0 |
| One host is cut off for 10 s | 49.30 | 176 | 286 | 0 |
| It has returned | 49.25 | 152 | 128 | 0 |
| A site is cut off for 12 s | 47.83 | 456 | 706 | 66 |
| It has returned | 47.33 | 324 | 583 | 50 |

This is where the time went in the first run of `junctions`.

```text
where the time goes                                   50%      90%     last
calm: 2950 ticks, ms (limit 59000)                  59348    59371    59395  h3
machines: busy, % of their cores                       38       60       77  node21
  computing: controllers and standbys                   8       12       17  node3
  sending: media                                        5        9       11  node61
  saving: recorders                                     6        7       14  node21
  drivers                                               3        3        4  node31
  supervisors and the rest of ours                      1        2        8  node21
  interrupts, which overlap those                       2        4        5  node3
idle while the disk works, %                            2        3        4  node23
idle otherwise, %                                      56       66       73  node24
taken by the hypervisor, %                              2       13       30  node34
packets sent a second                                1182     1704     2312  node42
this program, ms of CPU a second                       14       18       23  node31
bare timer's worst delay, ms                            4       20      102  node21
bare fsync's worst time, ms                            10       68      167  node21
bare datagrams' worst delay, ms                        39       89      152  node21
among the last: h3, 59395 ms; 63% busy, 2% stolen; worst timer 97, fsync 34, network 118 ms
among the last: h34, 59391 ms; 37% busy, 30% stolen; worst timer 29, fsync 82, network 62 ms
among the last: h48, 59387 ms; 48% busy, 29% stolen; worst timer 18, fsync 92, network 78 ms
among the last: h35, 59381 ms; 30% busy, 4% stolen; worst timer 3, fsync 8, network 53 ms
among the last: h36, 59375 ms; 36% busy, 2% stolen; worst timer 7, fsync 7, network 45 ms
ticks that the mean stream lost: 21; 7 beside the network of node32, 4 beside the network of node3, 3 beside the network of node34, 2 beside the fsync of node21, 2 beside the network of node39
```

It took 0.7% over the limit of 20 ms a tick, and has no tail. The machines mostly wait for their own timers. What is lost goes to single stalls of a machine's network or disk, which the bare probes see too.

The seed 149870 of `junctions` then ran for [ten minutes beside clients](stolen-time.md#ten-minutes-with-clients). It made 49.37 Hz, with 1,168 falls, 103 lamp-seconds dark, an age p99 of 457 and a longest saved gap of 318.

## The country

Three builds ran once each, one after another, on the same 400 machines with the fresh seed 275433. The rental was good, with a p99.9 of 24 ms. The last build's run checked 520 million saved values, and 270 million that drivers were given.

| Calm | Hz | Age p50 and p99, and `plan`'s greatest | Saved gap | Falls a minute | Lamp-seconds dark a minute | Elections and handovers a minute | CPU | Reaction through a centre, p99 | GB a day |
|---|---|---|---|---|---|---|---|---|---|
| The release, 30 s | 41.50 | 379, 500; 428 | 410 | 90,910 | 7,866 | 146, 64 | 645 | 338 | 486 |
| `b883124a`, 60 s | 48.65 | 263, 399; 354 | 338 | 666 | 71 | 58, 84 | 426 | 180 | 145 |
| **`58685f84`, 301 s** | **48.71** | 262, 434; 354 | 392 | 548 | 86 | 42, 221 | 425 | 179 | 120 |

**The rate is met, and lamps still fall.** The release made 31.1 Hz on the good rental before this one, so rentals differ even within that class.
`b883124a` has the longer time-out for interlockings, and `58685f84` adds the [rules on stolen time](stolen-time.md), whose gain does not show.

| Then | Hz | Saved gap | Lamp gap | Falls |
|---|---|---|---|---|
| An operator's commands, 30 s | 48.83 | 274 | 292 | 17 |
| A data centre is cut off for 17 s | 47.47 | 494 | 1,312 | 2,858 |
| It has returned, 12 s | 47.50 | 282 | 362 | 53 |

`status` took 1.12, 0.78, 0.72 and 0.85 s, `why` 0.89 and 0.82, and `events` 0.73 and 0.84. The page's drawing took 0.01 s, and its state 0.55 and 0.10.
We meant to repeat the commands during the cut, but they ran just before it. `set` was refused in 0.08 s, since the input that we chose belongs to a driver, so it is still untimed. We did not record how far the checker lagged.

```text
where the time goes                                   50%      90%     last
calm: 14700 ticks, ms (limit 294000)               301637   301687   301804  middle-07
machines: busy, % of their cores                       25       39       72  node278
  computing: controllers and standbys                   9       14       28  node278
  sending: media                                        4        6       11  node278
  saving: recorders                                     0        4       10  node18
  drivers                                               3        4        8  node278
  supervisors and the rest of ours                      1        1       18  node3
  interrupts, which overlap those                       2        2        3  node278
idle while the disk works, %                            0        2       20  node36
idle otherwise, %                                      73       83       93  node48
taken by the hypervisor, %                              1        3       42  node176
packets sent a second                                 981     2740    12921  node9
this program, ms of CPU a second                       17       22       37  node220
bare timer's worst delay, ms                            4       20       95  node176
bare fsync's worst time, ms                             9       49      270  node257
bare datagrams' worst delay, ms                        38       76      295  node257
among the last: middle-07, 301804 ms; 22% busy, 5% stolen; worst timer 16, fsync 18, network 33 ms
among the last: middle-08, 301748 ms; 27% busy, 1% stolen; worst timer 2, fsync 9, network 28 ms
among the last: middle-11, 301740 ms; 34% busy, 1% stolen; worst timer 2, fsync 4, network 49 ms
among the last: middle-09, 301740 ms; 15% busy, 0% stolen; worst timer 4, fsync 3, network 27 ms
among the last: middle-06, 301740 ms; 37% busy, 1% stolen; worst timer 4, fsync 12, network 34 ms
ticks that the mean stream lost: 382; 85 beside the network of node257, 47 beside no late probe, 29 beside the fsync of node257, 18 beside the network of node165, 11 beside the fsync of node176
```

The calm time took 2.7% over the limit of 20 ms a tick, and has no tail. The last hosts were neither busy nor late, and waited for the others. Machines are idle for three quarters of the time, so less CPU alone would not end the falls.
One machine's network and disk, `node257`, came with 114 of the 382 lost ticks.

## Changes, repairs and crowds

`58685f84` ran `junctions` three times on 32 cores, with the seeds 48310 to 48312. The release did not run beside it.

| Run | Saved gap | Falls | Also |
|---|---|---|---|
| `--changes 2` | 409, 374; 331, 389; 292, 317 | 158, 0; 0, 283; 0, 0 | Each command took 9.1 to 12.4 s. |
| `--spares 1 --repair` | 51, 50, 64 | 0 | The dead host's return as a spare left 49, 64 and 50. |
| `--controllers 1600` | 105, 68, 66 | 0 | It made 48.83, 49.33 and 49.33 Hz, with a CPU of 304, 274 and 247. |

With three cores in place of [two](control-centre.md), a console served 2,000 clients with a p99 of 19, 17 and 17 ms, and used 2.6 cores. So what misses the target on two cores is processor time.
