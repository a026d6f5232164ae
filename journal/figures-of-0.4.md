# Each timed run of 0.4.0

[The last section](#the-performance-page-of-040) has the summary. [Performance](../docs/performance.md) has the current figures.

## Separate machines

These are rented virtual machines with an MTU of 1,500 and a round trip of 2 ms. Their network is a tunnel that runs on their own cores, and their processors differ by up to a factor of two. Every run has 640 controllers, standbys, and `network_ms` at half
the round trip. A rate is the slowest stream's, from two calls of `status`. *Packets* are all that the busiest one-core host sent and received, from `/proc/net/dev`, so they include HTTP. *Stolen* is the largest share of a core that any machine lost to its own host.
`verify` passed in every run but the two of `fan-in`, whose overloaded recorders did not answer in time.

### 640 of one core

Each host ran `examples/host-driver.rs`. An age is that of a host's oldest lamp in a second. The first four rows are `753951d` for 300 s, with `--max-age-ms 1200`. The others are `2da00f5` for 35 s, with 500 and 800.

| Kind | Seed | Hz | Began in, ms | Controllers taken over | Packets a second | Most stolen, % | Age, ms: median, p99, most | Lamps that fell |
|---|---|---|---|---|---|---|---|---|
| `junctions` | 23163 | 49.91 | 5,770 | 9 | 4,415 | 32 | 296, 402, 764 | 0 |
| `line` | 8291 | 49.98 | 3,331 | 13 | 2,806 | 26 | 154, 205, 408 | 0 |
| `stations` | 5391 | 49.95 | 2,948 | 14 | 3,158 | 13 | 444, 774, the limit | [282](stale-invitations.md) |
| `circles` | 31686 | 49.97 | 3,304 | 10 | 2,735 | 54 | 219, 318, 645 | 0 |
| `telemetry` | 13363 | 49.84 | 8,485 | 1 | 2,890 | 53 | 121, 188, 270 | 0 |
| `junctions` | 31801 | 49.39 | 3,328 | 4 | 2,872 | 53 | 289, 490, 799 | 0 |

The first `junctions` ran at 48.4 Hz in the 45 s before its five minutes. `plan` had put its busiest host at 3,646 datagrams, and called it too small; three other seeds plan at 2,660 to 2,740. The two hosts over 4,000 were standbys that had come to lead. `telemetry`
began while some machines were still starting. Its reaction to the next machine's `relay` was 65 ms at the median, 87 at the p99 and 149 at worst.

In the second `junctions`, 12 hosts were then killed whole, one each 9 s: three with recorders, three with hubs and six others. We did not pick hosts of cores or relays. The longest gap in any stream at each, in ms:

96 115 115 120 120 120 125 125 130 145 160 160

`status` counted one fall of a lamp in that whole run; the drivers' logs have none from the time of the deaths.

### 64 of one core, in turn with 0.3.0

`62bb882` against `9df4a58`, random inputs, 22 s each. A cell has the Hz, and the controllers that were taken over.

| Kind | Seed | 0.3.0 | Now |
|---|---|---|---|
| `junctions` | 7939 | 17.0, 142; 21.9, 187; 30.6, 244 | 49.8, 0; 49.9, 0; 49.7, 6 |
| `stations` | 26623 | 43.6, 187; 40.0, 164; 40.5, 175 | 49.4, 10; 49.3, 19; 49.7, 10 |

### 64 of one core

`753951d`, random inputs, 25 s each. A kind's second row is from 25 minutes later.

| Kind | Seed | `plan`, Hz | Hz | Longest gap, ms | Controllers taken over | Packets a second | Most stolen, % | Began in, ms |
|---|---|---|---|---|---|---|---|---|
| `line` | 22137 | 50.0 | 49.1 | 270 | 16 | 1,929 | 21 | 1,803 |
| `line` | 22137 | 50.0 | 49.7 | 165 | 11 | 1,971 | 9 | 925 |
| `junctions` | 7939 | 50.0 | 49.8 | 130 | 2 | 2,998 | 10 | 885 |
| `junctions` | 7939 | 50.0 | 49.8 | 120 | 3 | 3,004 | 10 | 848 |
| `stations` | 26623 | 49.9 | 49.0 | 212 | 8 | 2,822 | 22 | 1,762 |
| `stations` | 26623 | 49.9 | 49.8 | 159 | 1 | 3,406 | 8 | 948 |
| `circles` | 1890 | 49.9 | 48.4 | 251 | 20 | 2,231 | 6 | 933 |
| `circles` | 1890 | 49.9 | 49.4 | 205 | 27 | 3,455 | 17 | 849 |
| `ring` | 31073 | 49.9 | 49.5 | 195 | 19 | 2,015 | 28 | 1,406 |
| `bunched-ring` | 21791 | 50.0 | 49.7 | 165 | 3 | 2,286 | 26 | 1,270 |
| `routes` | 3230 | 49.9 | 49.8 | 100 | 1 | 2,037 | 15 | 1,584 |
| `pairs` | 18890 | 50.0 | 49.6 | 235 | 13 | 1,966 | 10 | 1,386 |
| `reconvergent` | 11257 | 49.9 | 49.8 | 129 | 1 | 2,151 | 5 | 1,408 |
| `regions` | 9451 | 49.9 | 49.4 | 190 | 13 | 4,453 | 14 | 1,238 |
| `telemetry` | 28005 | 49.9 | 49.8 | 141 | 1 | 2,157 | 12 | 914 |
| `centre` | 29617 | 49.9 | 47.1 | 206 | 2 | 7,267 | 7 | 1,307 |
| `emergency` | 29563 | 49.9 | 49.2 | 331 | 16 | 2,133 | 9 | 1,235 |
| `irregular` | 23415 | 49.9 | 49.1 | 200 | 15 | 2,785 | 23 | 1,644 |
| `hubs` | 13205 | 27.6 | 48.0 | 500 | 35 | 10,031 | 12 | 890 |
| `slips` | 27377 | 26.0 | 48.3 | 275 | 13 | 12,184 | 12 | 1,738 |
| `mesh` | 16024 | 20.8 | 42.2 | 373 | 6 | 11,631 | 12 | 1,703 |
| `wide` | 30392 | 37.5 | 17.3 | 3033 | 5 | 16,526 | 12 | 991 |
| `table` | 9758 | 34.9 | 49.4 | 235 | 14 | 3,683 | 7 | 894 |
| `fan-in` | 3709 | 31.0 | 32.2 |  | 28 | 14,594 | 23 | 1,475 |
| `clique` | 29043 | 12.9 | 20.8 | 1244 | 88 | 10,682 | 18 | 5,121 |

The same at a 20 ms round trip and 1% loss:

| Kind | Seed | `plan`, Hz | Hz | Longest gap, ms | Controllers taken over | Packets a second | Most stolen, % | Began in, ms |
|---|---|---|---|---|---|---|---|---|
| `line` | 21603 | 49.9 | 49.4 | 225 | 4 | 1,881 | 28 | 2,580 |
| `line` | 21603 | 49.9 | 49.5 | 162 | 1 | 2,130 | 39 | 1,686 |
| `junctions` | 15029 | 37.0 | 38.3 | 180 | 2 | 3,092 | 12 | 2,293 |
| `stations` | 8730 | 49.9 | 46.6 | 400 | 52 | 3,740 | 38 | 2,844 |
| `stations` | 8730 | 49.9 | 49.0 | 220 | 6 | 3,029 | 30 | 2,507 |
| `circles` | 32710 | 49.9 | 49.5 | 282 | 4 | 2,868 | 24 | 2,178 |
| `circles` | 32710 | 49.9 | 48.5 | 365 | 20 | 2,598 | 44 | 2,330 |
| `ring` | 22175 | 49.9 | 49.5 | 240 | 2 | 2,438 | 16 | 2,366 |
| `bunched-ring` | 29413 | 49.9 | 49.3 | 200 | 4 | 2,402 | 24 | 2,817 |
| `routes` | 11765 | 49.9 | 49.5 | 250 | 10 | 2,058 | 25 | 2,164 |
| `pairs` | 19196 | 49.9 | 49.6 | 310 | 7 | 1,897 | 12 | 2,238 |
| `reconvergent` | 28205 | 49.9 | 48.4 | 418 | 26 | 2,755 | 42 | 2,996 |
| `regions` | 31185 | 50.0 | 49.7 | 185 | 3 | 4,412 | 17 | 2,809 |
| `telemetry` | 19378 | 49.9 | 49.3 | 445 | 13 | 2,693 | 16 | 2,504 |
| `centre` | 14216 | 48.8 | 49.9 | 106 | 0 | 9,398 | 11 | 2,459 |
| `emergency` | 19148 | 49.9 | 49.6 | 203 | 1 | 3,692 | 9 | 2,434 |
| `irregular` | 24514 | 49.8 | 44.9 | 340 | 6 | 7,390 | 9 | 2,847 |
| `hubs` | 22651 | 21.2 | 40.0 | 565 | 10 | 9,966 | 17 | 2,277 |
| `slips` | 29880 | 20.1 | 43.8 | 965 | 14 | 13,033 | 9 | 2,494 |
| `mesh` | 13575 | 16.3 | 37.1 | 410 | 10 | 11,966 | 20 | 2,904 |
| `wide` | 29654 | 24.3 | 18.8 | 2599 | 43 | 11,951 | 26 | 1,992 |
| `table` | 28016 | 30.5 | 46.5 | 517 | 15 | 5,457 | 44 | 3,069 |
| `fan-in` | 5071 | 21.4 | 20.2 |  | 47 | 19,894 | 39 | 3,002 |
| `clique` | 5932 | 10.5 | 14.7 | 381 | 14 | 9,073 | 46 | 3,295 |

`plan` takes a host to stall from 5,400 datagrams a second. Most of these machines carried 10,000 to 12,000 that came in bursts, so it was far too low on `hubs`, `slips` and `mesh`. It was too high on `wide`, probably since rows that wait
are shown again in every cell, so that overload feeds itself. Doubling the threshold would mend the first three, and make `wide`, `fan-in` and `clique` far too high, so we left it.

### The same, with the hosts that `plan` named made larger

The first host that it named and its standby got eight cores. On `wide` and `table`, so did the second.

| Kind | Seed | `plan`, Hz | Hz | Longest gap, ms | Controllers taken over | Packets a second | Most stolen, % | Began in, ms |
|---|---|---|---|---|---|---|---|---|
| `hubs` | 13205 | 50.0 | 49.3 | 235 | 26 | 2,250 | 13 | 1,089 |
| `slips` | 27377 | 50.0 | 49.0 | 210 | 33 | 2,695 | 14 | 1,358 |
| `mesh` | 16024 | 50.0 | 49.5 | 180 | 19 | 3,610 | 5 | 998 |
| `wide` | 30392 | 50.0 | 49.6 | 185 | 13 | 5,934 | 11 | 1,042 |
| `table` | 9758 | 50.0 | 49.6 | 104 | 5 | 2,004 | 11 | 885 |

At 20 ms and 1% loss:

| Kind | Seed | `plan`, Hz | Hz | Longest gap, ms | Controllers taken over | Packets a second | Most stolen, % | Began in, ms |
|---|---|---|---|---|---|---|---|---|
| `junctions` | 15029 | 50.0 | 49.5 | 161 | 3 | 2,350 | 18 | 2,098 |
| `mesh` | 13575 | 50.0 | 49.4 | 260 | 7 | 2,632 | 49 | 2,930 |
| `hubs` | 22651 | 50.0 | 47.4 | 315 | 19 | 2,596 | 49 | 2,049 |

We did not try `fan-in` and `clique`, for which `plan` names hosts of 9 to 13 cores.

### With drivers

`753951d` on 64 other machines, which [stalled together](small-machine-simulator.md#what-failed) every other second. Each host ran `examples/host-driver.rs`, and clocks were compared by the quickest of 60 round trips.

| | Hz | Oldest lamp of a host in a second, ms: median, p99 | Lamps that fell | Reaction to the next section's `relay`, ms: median, p99, worst |
|---|---|---|---|---|
| `telemetry`, 40 s | 49.4 | 230, 443 | 35 | 103, 196, 449 |
| `telemetry`, 25 s, later | 49.4 | 210, 359 | 1 | 100, 180, 365 |
| `junctions`, `--max-age-ms 1000`, 30 s | 46.7 | 475, 757 | 3 | |
| The same run, four more spans of 15 to 20 s | 47.5, 47.8, 46.7, 47.3 | | | |
| `junctions`, 25 s, later | 49.0 | 418, 602 | 0 | |

Nine of ten such hops stay within a host. Then, on `junctions`, 30 hosts were killed whole, one each 11 s, and started again 4.5 s later. They included the five busiest, the three with hubs, and recorders. The longest gap in any stream at each, in ms:

190 200 200 205 225 230 241 245 245 255 259 270 280 280 284 **285** 285 295 295 304 307 320 320 320 325 335 335 340 391 480

Lamps fell 205 times in those 340 s, among 640. All 77 million saved values were right.

### Changes on 64 of one core

`junctions` with drivers and `--max-age-ms 1100`; a comment was added three times. `change` took 16 to 18 s.

| Commit | Longest gap, ms | Lamps that fell |
|---|---|---|
| `4864d7c` | 1,058, 1,039, 1,094 | 180, 117, 554 |
| `8d79c71`, with `--keep 2m` | 1,090, 954, 1,193 | 530, 131, 552 |

The second then ran for ten minutes at 49.4 Hz with no fall, although 286 controllers were taken over. Each change latched 34 to 60 substitutes. We take those for trains that left during the gap and were held, but did not check each.

### An hour

| Machines | Commit | Result |
|---|---|---|
| Eight of four cores, standbys, `--keep 10m`, default age | `4864d7c` | 180,361 ticks in about 3,610 s. No restart. Takeovers at four moments, and three lamps fell at two of them. Substitutes only at the start. A recorder wrote 133 to 168 GB a day. |
| One of eight cores, `bench-age`, `KEEP=10m` | `62bb882` | 40.5 to 48.6 Hz, 17,780 falls after the first change. Change 22.5 then 15.8 s; replay 5.7 then 5.1; repeated backup 3.5 then 3.7; stop and start 4.7. |
| The same, nothing dropped | `62bb882` | 40.7 to 49.6 Hz, 49,778 falls. Change 15.2 then 15.7 s; replay 5.0 then 4.0; repeated backup 4.2 then 4.7; stop and start 4.1. 373 million values right. |
| One of eight cores, `chaos --calm --standby --trains 640 --judge-speed` | `62bb882` | 40.3 Hz. No restart, and level memory. It broke the four promises on blinks, gaps, substitutes and falls. |
| The same without standbys | `62bb882` | No verdict: the machine was lost while `chaos` checked its record, perhaps for want of memory. |

We had guessed that eight cores would do, since such a run takes five on the large machine. Their load was 15 to 37. Those four runs also lack [the fix for invitations](stale-invitations.md).

## One machine

An otherwise idle virtual machine with 32 AMD EPYC cores. Versions took turns on the same seeds, and every run verified. Values are in the order of their seeds.

### Against 0.3.0 (`9df4a58`)

`edf21a5`, seeds 93401 to 93403, `SECONDS_TO_RUN=8 scripts/bench KIND`. `slips` has seeds 92301 to 92303, on purpose: two of them had been slow on 16 cores. 0.3.0 ran the models that this version generated.

| Kind | Version | Hz | Predicted | CPU, µs | Sensor to aspect, p99, ms | `plan`, ms |
|---|---|---|---|---|---|---|
| `line` | 0.3.0 | 49.77 49.69 49.73 | 49.96 | 49.1 50.8 50.2 | 40 40 40 | 493 502 518 |
| | new | 49.63 49.67 49.74 | 49.96 | 62.4 58.9 60.2 | 40 40 40 | 600 567 536 |
| `junctions` | 0.3.0 | 49.59 49.52 49.50 | 49.94 | 54.2 55.4 60.9 | 65 65 65 | 669 746 854 |
| | new | 49.58 49.76 49.75 | 49.94 | 68.3 64.0 67.7 | 65 65 65 | 874 744 809 |
| `mesh` | 0.3.0 | 49.65 49.73 49.72 | 49.93 | 70.1 70.0 73.4 | 61 60 66 | 1043 1022 1064 |
| | new | 49.58 49.73 49.62 | 49.93 | 91.4 91.1 91.9 | 65 45 60 | 1317 1379 1290 |
| `slips` | 0.3.0 | 8.01 8.40 10.92 | 7.98 9.12 10.21 | 215.9 292.9 235.9 | 243 242 225 | 4762 2624 2989 |
| | new | 43.57 49.47 46.50 | 47.14 49.91 49.11 | 93.4 80.1 94.6 | 180 145 220 | 2105 2063 2279 |

At `e96fcb1`, seeds 91101 to 91103, `slips` had 49.02, 49.33 and 49.41 Hz by the report of `run`, where `plan` said 49.9. So the prediction is right when it is the full rate, and 5 to 8% high when the planner finds no shadows that reach it.

| Script | Figure | 0.3.0 | New |
|---|---|---|---|
| `bench-field` | one controller, p99 | 43.9 43.9 43.6 | 44.1 44.0 44.0 |
| | through a stage that others read, p99 | 74.1 79.9 78.3 | 76.4 72.3 73.1 |
| | one hop, p50 | 62.2 62.4 62.2 | 63.6 63.5 63.2 |
| | one hop, p99 | 82.3 82.3 81.2 | 82.6 82.6 82.6 |
| `bench-failover junctions` | deaths, first seed | 125 180 146 145 140 140 | 225 200 190 210 190 190 |
| | second | 160 140 140 130 145 155 | 200 200 225 180 185 180 |
| | third | 130 140 145 130 150 175 | 190 185 195 194 195 225 |
| | returns, first seed | 140 115 125 120 120 100 | 105 105 125 85 105 100 |
| | second | 110 125 120 120 100 120 | 100 99 105 85 105 105 |
| | third | 100 120 100 100 105 125 | 100 95 125 85 95 120 |
| | Hz with a host dead | 49.38 49.61 49.61 | 49.35 49.50 49.92 |
| | cores | 4.87 5.48 5.29 | 5.16 5.62 5.30 |
| | MB/s | 26.8 28.6 27.5 | 34.9 34.6 34.0 |
| `bench-cold-start junctions` | ms | 1234 1141 1116 | 1362 1497 1462 |
| `bench-change junctions` | a signal | 580 606 583 | 423 468 429 |
| | a timer | 625 605 589 | 418 447 429 |
| | a block | 610 581 608 | 443 477 424 |

Neither version had a needless takeover. In a trial of these scripts at `3253a34`, two deaths left 200 and 200 ms, against 160 and 140.

### Where the CPU went

At `b4fe9aa`, seeds 91201 to 91203, in µs a controller-tick:

| Kind | 0.3.0 | New | Loopback MB/s: 0.3.0, new |
|---|---|---|---|
| `line` | 51.3 52.2 53.4 | 59.2 59.6 64.7 | 17, 22 |
| `junctions` | 58.4 55.7 57.4 | 67.4 66.1 71.5 | 22, 27 |
| `mesh` | 73.8 64.9 75.8 | 100.6 74.5 100.9 | 36, 43 |

We expected the slower cipher to be the cause, and it is not: AES and POLYVAL are about an eighth of the media's samples outside the kernel, under 1 µs. Controllers and recorders each gain more than media do, and the checker is new.
Their profiles have the release's shape, with most functions a little dearer. We take the cause to be the digests, which with notes and receipts add a fifth or more to the bytes. We did not build a version without them to confirm that.

Fat LTO with one codegen unit gained nothing (`4c87d74`; `line` 63.3 61.1 59.1 against 57.3 60.4 60.8, and `mesh` 80.0 92.7 89.0 against 88.2 88.4 90.3), and its build took four times as long. So nothing of the loss was won back.

### Against the baseline (`3a73aed`), and the other kinds

`8c98538`, seeds 92301 to 92303, 8 s each. The first four rows ran alone and in turn, and the others two at a time on 16 cores each.

| `scripts/bench` | Hz | Predicted | CPU, µs | Sensor to aspect, p99, ms | `plan`, ms |
|---|---|---|---|---|---|
| `line`, baseline | 26.43 26.50 26.25 | | 160.3 147.3 196.5 | | |
| `junctions`, baseline | 25.38 24.83 24.83 | | 208.2 225.2 250.6 | | |
| `line` | 49.70 49.85 49.77 | 49.96 49.96 49.96 | 61.1 60.0 86.9 | 40 40 40 | 663 593 705 |
| `junctions` | 49.61 49.50 49.64 | 49.93 49.94 49.95 | 65.8 64.4 88.1 | 65 66 65 | 807 826 934 |
| `centre` | 49.85 49.81 49.67 | 49.94 49.94 49.94 | 68.0 77.0 66.7 | 65 65 65 | 831 748 960 |
| `circles` | 49.47 49.64 49.62 | 49.93 49.92 49.93 | 65.6 82.9 71.5 | 100 100 100 | 714 779 814 |
| `clique` | 49.63 49.10 49.20 | 49.92 49.90 49.87 | 149.5 174.0 182.2 | 80 80 80 | 4167 4091 4955 |
| `emergency` | 49.70 49.58 49.41 | 49.92 49.92 49.92 | 79.9 81.7 76.6 | 60 60 55 | 810 881 770 |
| `fan-in` | 49.55 49.68 49.61 | 49.95 49.95 49.95 | 83.6 78.3 77.4 | 45 45 45 | 536 550 520 |
| `hubs` | 49.67 49.44 49.62 | 49.93 49.94 49.94 | 72.2 70.8 76.8 | 80 80 80 | 805 1299 1355 |
| `irregular` | 49.64 49.70 49.58 | 49.93 49.92 49.93 | 64.6 70.0 87.9 | 105 101 100 | 834 997 1043 |
| `reconvergent` | 49.77 49.65 49.47 | 49.94 49.93 49.94 | 67.8 69.9 89.0 | 119 105 115 | 784 760 803 |
| `ring` | 49.65 49.70 49.61 | 49.93 49.92 49.92 | 70.5 72.4 94.1 | 105 105 105 | 720 691 959 |
| `routes` | 49.61 49.56 49.63 | 49.94 49.93 49.94 | 69.1 73.3 75.7 | 80 81 80 | 873 926 888 |
| `slips` | 42.01 49.55 46.17 | 47.14 49.91 49.11 | 92.1 92.9 117.0 | 185 160 220 | 2031 2124 2805 |
| `stations` | 49.63 49.58 49.27 | 49.92 49.93 49.93 | 76.6 86.7 78.1 | 120 105 120 | 904 1082 1060 |
| `table` | 49.74 49.64 49.75 | 49.96 49.96 49.96 | 62.8 61.9 65.1 | 40 40 40 | 821 831 748 |
| `wide` | 49.68 49.69 49.74 | 49.96 49.96 49.96 | 63.8 60.4 64.1 | 40 40 40 | 633 609 528 |
| `junctions 1000` | 49.59 49.52 49.62 | 49.92 49.98 49.96 | 79.4 79.9 85.2 | 65 65 65 | 1112 1239 1060 |
| `line`, with `FSYNC_MS=100` | 48.27 48.88 49.67 | 49.96 49.96 49.96 | 43.0 48.5 41.1 | 330 331 330 | 563 616 551 |

## The performance page of 0.4.0

This is that release's page, kept whole. Some of its scripts have since been replaced by `lockstep-bench`.

Unless a section says otherwise, figures are from real processes on an idle virtual machine with 32 AMD EPYC cores, with 640 controllers,
3,200 blocks, real fsync and default settings. Each run had a fresh seed, and **every saved value equalled the reference**.
A cell is the median of three runs, then the worst. A rate is the slowest stream's, in Hz; the clocks run at 50. CPU is in
microseconds a controller-tick, for all processes together. A gap is the longest wait between two ticks of any stream.

The figures are of 0.4.0. [Models](../docs/reference/models.md) describes the kinds and the scripts. The journal has [each run with its commit](figures-of-0.4.md).

### Targets

| On one machine | Result |
|---|---|
| 48.5 Hz on every kind, at 640 and 1,000 | Met by every run of 17 kinds at 640, and of `junctions` at 1,000. **Missed** by `slips` on two of six seeds: 43.6 and 46.5. |
| `plan` predicts the rate within 5% | Met, but **missed** on those two seeds, where it says 47.1 and 49.1 |
| 45 Hz when an fsync takes 100 ms | Met: 48.9 (48.3) |
| Rate and reaction no worse than in 0.3.0 | Met, within 0.1 Hz and 1.5 ms |
| CPU no higher than in 0.3.0 | **Missed**: 20% more on `line`, 22% on `junctions` and 30% on `mesh` |
| 10,000 live inputs at 48.5 Hz, none torn | Met: 49.75 |
| From a driver's write to its output, p99: 70 ms on one controller, 110 ms over a hop | Met: 44 and 83. **Missed** by an output of a stage that neighbours read: 73. |
| A dead host leaves a gap of 120 ms at the median and 200 at worst | **Missed** by 18 deaths: 195 and 225 |
| A planned switch leaves no gap over 100 ms | **Missed**: up to 125 |
| 48.5 Hz while a host stays dead | Met: 49.3 at least |
| A change of the model leaves no gap over 1 s | Met: 0.48 s at worst on random inputs, and 0.7 to 0.9 s with standbys and a driver |
| `plan` in 5 s | Met, barely by `clique`: 4.96 s at worst. `slips` takes up to 2.8 s, and the others 1.4. |

| On [640 machines of one core](#separate-machines-1) | Result |
|---|---|
| 48.5 Hz for five minutes on `line`, `junctions`, `stations` and `circles` | Met: 49.9 or more on each |
| The same under default settings | **Missed** by `junctions` and `stations`, whose lamps need a `--max-age-ms` over 500 |
| A deployment begins within 10 s | Met: 3 to 8.5 s |
| No host has over 3,000 datagrams a second | Met on `line`, `circles` and one `junctions`. **Missed** on another, at 4,400 packets, and on `stations`, at 3,200. |
| From driver to driver over a hop, p99: 150 ms | Met: 87 |
| A death leaves a gap of 120 ms at the median and 200 at worst, and no lamp falls | **Missed** narrowly by 12 deaths: 123 and 160, with one fall among 640 lamps |

| On 64 machines of one core | Result |
|---|---|
| 48.5 Hz on every kind, or else once the hosts that `plan` names are larger | Met by 14 of 21 kinds as they are, and by four with larger hosts. **Missed** by `centre`, `fan-in` and `clique`, which were not tried with larger ones, and by some runs on noisy machines, down to 46.7. |
| 45 Hz with a 20 ms round trip and 1% loss | Met by 13 kinds as they are, and by three with larger hosts. **Missed** by `irregular`, `slips`, `wide`, `fan-in` and `clique`, which were not tried so. |
| `plan` is within 10% | Met where it predicts the full rate, but for `irregular` at 20 ms. **Missed** by up to a factor of two where a host is several times too small. |
| From driver to driver over a hop, p99: 150 ms | **Missed**: 180 to 196 |
| A death leaves a gap of 120 ms at the median and 200 at worst, and no lamp falls | **Missed** by 30 deaths: 285 and 480, with 205 falls |
| No takeover from a machine that never stood still | Not established. A calm minute has up to 100 takeovers, mostly when machines stall together; 0.3.0 has about 500. |

| Over [an hour](#an-hour) | Result |
|---|---|
| No restart; level memory, and level disks with `--keep` | Met |
| No gap over 200 ms, and no lamp falls | **Missed**: three lamps fell, at two takeovers. Gaps were not judged. |
| A change, a replay and a repeated backup cost the same at any age | Met from 5 to 60 minutes by a change and a replay. **Missed** by a backup, which reads all that it holds. |
| A change in 15 s, a replay of ten seconds in 2, and a stop for an upgrade under 10 | **Missed** by the first two on a machine that was too small: 16 and 4 to 5 s. The stop took 4 to 9. |
| A change drops no lamp, and leaves no gap over 1 s on 64 small machines | **Missed**: lamps fall, and the gap is 1.0 to 1.2 s |
| A recorder writes under 100 GB a day | **Missed**: about 370 on one machine, and 130 to 170 on eight, before its journal was written twice |

### Rate and CPU

`SECONDS_TO_RUN=8 scripts/bench KIND`, in turn with 0.3.0 on the same seeds. The [baseline](baseline.md) is the textbook design, timed in
a series of its own, in turn with this version. *Lag* is the p99 in ms from a sensor's sample being saved to its section's aspect being saved.

| Kind | Rate | 0.3.0 | Baseline | CPU | 0.3.0 | Baseline | Lag |
|---|---|---|---|---|---|---|---|
| `line` | **49.7** (49.6) | 49.7 (49.7) | 26.4 (26.3) | 60 (62) | 50 (51) | 160 (197) | 40 (40) |
| `junctions` | **49.8** (49.6) | 49.5 (49.5) | 24.8 (24.8) | 68 (68) | 55 (61) | 225 (251) | 65 (65) |
| `mesh` | **49.6** (49.6) | 49.7 (49.7) | | 91 (92) | 70 (73) | | 60 (65) |
| `slips` | **46.5** (43.6) | 8.4 (8.0) | | 93 (95) | 236 (293) | | 180 (220) |

The rate of `slips` depends on the grid: three other seeds gave 49.0 to 49.4. Of the 10 us more that `line` costs, controllers take 3, recorders 3,
media 1.5 and the checker 1.6. [No one function accounts for it](figures-of-0.4.md#where-the-cpu-went).

The next rows ran two at a time, on 16 cores each. `plan` predicted 49.9 to 50.0 Hz for each, and for the first three above.

| Kind | Rate | CPU | Lag |
|---|---|---|---|
| `centre` | **49.8** (49.7) | 68 (77) | 65 (65) |
| `circles` | **49.6** (49.5) | 72 (83) | 100 (100) |
| `clique` | **49.2** (49.1) | 174 (182) | 80 (80) |
| `emergency` | **49.6** (49.4) | 80 (82) | 60 (60) |
| `fan-in` | **49.6** (49.5) | 78 (84) | 45 (45) |
| `hubs` | **49.6** (49.4) | 72 (77) | 80 (80) |
| `irregular` | **49.6** (49.6) | 70 (88) | 101 (105) |
| `reconvergent` | **49.6** (49.5) | 70 (89) | 115 (119) |
| `ring` | **49.6** (49.6) | 72 (94) | 105 (105) |
| `routes` | **49.6** (49.6) | 73 (76) | 80 (81) |
| `stations` | **49.6** (49.3) | 78 (87) | 120 (120) |
| `table` | **49.7** (49.6) | 63 (65) | 40 (40) |
| `wide` | **49.7** (49.7) | 64 (64) | 40 (40) |
| `junctions 1000` | **49.6** (49.5) | 80 (85) | 65 (65) |
| `line`, with `FSYNC_MS=100` | **48.9** (48.3) | 43 (48) | 330 (331) |

The median controller has 1,075 KiB (PSS), and the largest junction 15 MiB. In 0.3.0 they had 964 KiB and 15 MiB.

For scale, a process that only sleeps to a 50 Hz deadline costs 30 us. HELICS 3.6.1, with 640 federates in a line, gave 36 Hz at 680 us in a
trial before this project's design. That was on 16 busy shared cores, so it is no side-by-side comparison.

### Reaction

`SECONDS_TO_RUN=8 scripts/bench-field` changes 10,240 inputs at every scan of 20 ms. It had no torn record, and no fall to a safe value.

| From a driver's write to the driver's output, ms | p50 | p99 | Longest | p99 in 0.3.0 |
|---|---|---|---|---|
| On one controller | 32 (32) | **44** (44) | 52 | 44 (44) |
| The same, through a stage that neighbours read | 52 (53) | **73** (76) | 93 | 78 (80) |
| Over one hop | 64 (64) | **83** (83) | 93 | 82 (82) |

### When a host dies

`SECONDS_TO_RUN=3 DEATHS=6 scripts/bench-failover junctions` runs 16 hosts with [standbys](../docs/guides/standby.md) on one machine, on random inputs, and kills six in turn.
Gaps are in ms: the median of 18 deaths, then the worst. With no fault, the gap is 65.

| Version | Gap | Gap at switching back | Least rate with a host dead | Cores | MB/s |
|---|---|---|---|---|---|
| This one | **195** (225) | 103 (125) | 49.3 | 5.3 (5.6) | 35 (35) |
| 0.3.0 | 143 (180) | 120 (140) | 49.4 | 5.3 (5.5) | 28 (29) |

### A cold start

`STARTS=1 scripts/bench-cold-start junctions` kills every process of a run. From the next `run` until every controller's check stream has
saved five new ticks takes **1.46** (1.50) s, and in 0.3.0 1.14 (1.23). That includes the recovery and the audit of all logs.

### Changing the model

`scripts/bench-change junctions`, as a local run on random inputs. Gaps are in ms.

| Version | Adding a signal | Changing a timer | Moving a block |
|---|---|---|---|
| This one | **429** (468) | **429** (447) | **443** (477) |
| 0.3.0 | 583 (606) | 605 (625) | 608 (610) |

### Carrying state

`taskset -c 3 cargo run --release -p carry --example cost`, on one core, with 3,200 blocks. The models are compared before anything is touched, and
only applying the result lies in the gap.

| | `junctions` | `mesh` |
|---|---|---|
| A tick of the reference, ms | 0.22 (0.23) | 0.28 (0.31) |
| A checkpoint | 0.9 ms (1.2), 41 kB | 1.2 ms (1.3), 63 kB |
| Comparing after renames, s | 0.9 (1.2) | 1.1 (1.3) |
| Comparing after a timer's limit has changed, s | 3.1 (3.9) | 4.4 (5.6) |
| Refusing a timer in another unit, s | 4.1 (5.2) | 5.6 (6.0) |
| Applying after a new limit, ms | 12 (13) | 10 (11) |

Of 117 outside models, each with one number changed where it has one, none is refused, and the slowest takes 1.0 s (1.1).

`CARRY_SEEDS=3000 cargo test -p carry random -- --nocapture` changes random programs, and finds no wrong value:

| Edits | Refused |
|---|---|
| One that renames, reorders, extracts, inlines or widens | 0 of 6,000 |
| Eight of those at once | 0.3% |
| Swapped names, recoded variables, moved `pre`s and rewritten logic, one or four at once | 11.6% |
| One that changes the meaning | 9.9% |
| The same, among three that do not | 13.6% |
| Up to three edits of a row of locks that stay in their places | 1 of 3,000 |
| Routes that are inserted, removed or moved in such a row, beside up to three other edits | 75% |

### Separate machines

These are rented virtual machines of one core, with a round trip of 2 ms. They share their hosts, pay about 120 us for each datagram, and differ in speed by up to a factor of two. Every run has
640 controllers and standbys, and verified but for `fan-in`, whose overloaded recorders did not answer in time. `scripts/many-hosts` sets such runs up, and `examples/host-driver.rs` is the driver.
A figure is one run unless it has a worst. [The journal](figures-of-0.4.md#separate-machines) has them all.

**640 machines**, with a driver on each, for five minutes:

| Kind | Rate | Began in, s | Packets a second: median host, busiest | Age of a lamp, ms: median, p99 | `plan`'s age |
|---|---|---|---|---|---|
| `line` | **49.98** | 3.3 | 610, 2,800 | 154, 205 | 326 |
| `junctions` | **49.91** | 5.8 | 830, 4,400 | 296, 402 | 546 |
| `stations` | **49.95** | 2.9 | 1,390, 3,200 | 444, 774 | 710 |
| `circles` | **49.97** | 3.3 | 610, 2,700 | 219, 318 | 450 |

On `telemetry`, a driver's write showed at the next machine's driver after 65 ms at the median, 87 at the p99 and 149 at worst. On `junctions`, 12 machines were killed in turn, with hubs and recorders
among them. The longest gap in any stream was 123 ms at the median, and 160 at worst.

**64 machines**, on random inputs, in turn with 0.3.0 on the same machines, three times 22 s each:

| Kind | Rate | 0.3.0 | Controllers taken over in calm running | 0.3.0 |
|---|---|---|---|---|
| `junctions` | **49.8** (49.7) | 21.9 (17.0) | 0 (6) | 187 (244) |
| `stations` | **49.4** (49.3) | 40.5 (40.0) | 10 (19) | 175 (187) |

All kinds, for 25 s. After an arrow is the rate once two to four hosts that `plan` called too small have eight cores.

| Kind | Rate | At a 20 ms round trip and 1% loss |
|---|---|---|
| `line`, `ring`, `bunched-ring`, `routes`, `pairs`, `regions`, `telemetry`, `emergency` | 49.1 to 49.8 | 49.3 to 49.7 |
| `circles`, `reconvergent`, `stations`, `table` | 48.4 to 49.8 | 46.5 to 49.5 |
| `junctions` | 49.8 | 38.3 → 49.5 |
| `irregular` | 49.1 | 44.9 |
| `centre` | 47.1 | 49.9 |
| `hubs` | 48.0 → 49.3 | 40.0 → 47.4 |
| `slips` | 48.3 → 49.1 | 43.8 |
| `mesh` | 42.2 → 49.5 | 37.1 → 49.4 |
| `wide` | 17.3 → 49.6 | 18.8 |
| `fan-in` | 32.2 | 20.2 |
| `clique` | 20.8 | 14.7 |

### An hour

These are single runs of `junctions` with standbys and drivers, on rented virtual machines. Every value that was kept equalled the reference.

| Machines | Result |
|---|---|
| Eight of four cores, `--keep 10m` | 49.95 Hz, no restart, and takeovers at four moments. From minute 15 to 60, no host's disk grew by over 3 MB, nor its memory by over 5%. |
| One of eight cores, `KEEP=10m scripts/bench-age junctions` | Too small: 40 to 49 Hz, and thousands of lamps fell. Each recorder's volumes stayed at 109 to 118 MB, and all nodes' memory at 2.1 GB. |
| The same with nothing dropped | A recorder stores 13 GB a day. After 5 minutes and after 60, a change took 15 and 16 s, and a replay 5 and 4. |

### Not measured for this version

- [The figures of 0.3.0](figures-of-0.3.md) are the latest for reaction after a pause, the cost of standbys, closed-loop trains on one machine,
  switching away from a host, and other kinds at 1,000 controllers. They are also the latest for two targets that it **missed**: a gap of 500 ms
  and the rate after a pause with 1 MB of state, and 640 hosts in 8 cores of one machine.
- [The figures of 0.2.0](figures-of-0.2.md) are the latest for runs without shadows or with more jitter, 10,000 controllers (where `junctions`
  **missed** 45 Hz, at 37), and the speed of the commands.
- No hour ran on one machine that was large enough, and none without standbys was timed.
- The runs that are compared on one machine lasted under a minute each. Their deaths and changes had no drivers attached.
  The baseline was timed for rate and CPU only.
- Reaction over long same-tick paths was [only simulated](long-paths.md): a p99 of 112 to 135 ms over 25 hops, and 155 to 280 over 300.
