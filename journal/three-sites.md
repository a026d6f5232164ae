# Three sites on real machines

## The question

The planner was rewritten against a simulator of one-core machines, and the gate was timed on one machine with 32 cores. Neither can show what 63 real one-core machines do:
the cost of a datagram there, how long the scheduler keeps a medium waiting behind 20 controllers, and how long a rented machine stands still. So:

1. What rate, ages and falls do `line`, `junctions` and `stations` have under default settings, and how far are `plan` and the simulator from them?
2. How long is the gap when a host dies or a site is cut off, and how many lamps fall?
3. Do clients that export, verify and back up drop a lamp?

The smallest cluster that answers is the target's own: 63 one-core machines and a client.

## Method

`lockstep-bench` ran on rented one-core virtual machines (AMD EPYC), 21 at each of three sites, with round trips of 10 ms between sites and an MTU of 1,500. Every host had standbys and a driver.
Their network is a tunnel that runs on their own core, and their own hosts are shared. In every run, every saved value and every value that a driver got equalled the reference.

## First runs, at `8956e761`

Each is one run with seed 30911. A site was cut off for 12 s after about a minute.

| Kind | Hz | `plan` | Simulated | Age p50, p99 in ms | Calm falls | Leads moved needlessly | At the cut: saved gap, lamp gap, falls |
|---|---|---|---|---|---|---|---|
| `line` | 49.5 | 49.9 | 49.5 | 172, 343 | 29 | 202 | 350, 549, 170 |
| `junctions` | 36.5 | 49.9 | 48.3 | over the limit | 62,030 | 140 | 513, 4,886, all |
| `stations` | 40.2 | 49.9 | 48.7 | over the limit | 116,795 | 213 | 795, 19,014, all |

**The simulator was far too kind, and `plan` with it.** We had expected 48 Hz. When the rate sinks, every window fills and ages pass the limit, so lamps were red most of the time.

A core was 40 to 88% busy, and 58% at the median. The same work cost twice as much on some machines as on others. On a slow machine:

| Share of the core | Who |
|---|---|
| 25 to 30% | the tunnel, at 1,200 datagrams a second each way, or about 110 us each |
| 10% | ten controllers |
| 9% | the recorder, and 3 to 4% more in the kernel for its 200 commits a second |
| 7.5% each | the medium, and the driver |
| 5% | ten standbys |

The machines' own hosts also took time away (*steal*): 2% at the median, 13% at the 90th percentile, and 25 to 58% on the worst machine of a run. A bare timer's worst delay in a second had a p99 of 30 ms and reached 243.

## Levers that needed no new code

`junctions` for 25 s each, in this order, on the same machines. "Takeovers" counts the moments at which some leads moved.

| Run | Hz | Takeovers | Age p50, ms | Worst machine's steal, % |
|---|---|---|---|---|
| default | 37.7 | 22 | over 500 | 25 |
| `SCHED_BATCH`, against preemption | 39.8 | 31 | over 500 | 51 |
| **`SCHED_RR`** | **45.6** | 7 | 398 | 26 |
| nice -10 | 44.4 | 22 | 429 | 32 |
| `--medium-ms 6` | 40.1 | 29 | 466 | 33 |
| planned for 10 ms more delay | 38.0 | 28 | 580 | 35 |
| the release, `18f93c1f`, with a limit of 900 ms | 39.7 | 8 | 552 | 34 |
| default | 38.7 | 21 | 481 | 46 |
| no standbys | 47.2 | | 359 | 52 |
| no standbys, `SCHED_RR` | 43.2 | | 417 | 58 |
| `SCHED_RR`, `--bank 12` | 44.5 | 9 | 437 | 38 |
| `SCHED_RR`, `--bank 12 --ride 16 --medium-ms 5` | 40.3 | 12 | 502 | 56 |
| **`SCHED_RR`** | **45.6** | 6 | 409 | 36 |
| nice -20 | 41.8 | 29 | 455 | 42 |
| default | 42.2 | 9 | 458 | 40 |

The noise between equal runs is 4 Hz, so only large effects show.

- We guessed that the plan lacked slack for late hops. More planned delay and a deeper bank gained nothing.
- Needless takeovers cost more than we thought: each stalls the whole coupled model for 150 to 300 ms.
- Real-time priority gave 45.6 Hz twice, against 37.7, 38.7 and 42.2. Without standbys it seemed to lose, in the run whose worst machine lost 58% of its core.
- The release used 452 us for a controller-tick against our 770. Half of the difference is the second channel, and most of the rest is a recorder on every host.

## Real-time priority

An [earlier trial](real-machines.md) left priorities alone, because a medium that was never late could not see that its host was full. Media no longer judge their load that way.
Nodes now take `SCHED_RR` on machines with fewer than 16 cores, if the kernel allows it. Only the loops that a tick waits for are raised, and only once they are loaded.
The medium ranks highest, and the recorder lowest, since its catch-up has no bound. We did not choose a negative niceness, which does nothing between services, and gave less.

## Second question

Since those runs, drivers and media wake less often, a zone lengthens its time-out when beats are often late, nodes take real-time priority, each commit is written once, and the planner keeps lamps at junctions off slow routes.
The simulator was wrong about these machines once. Do these changes bring `junctions` and `stations` to 48.5 Hz there, and end the needless takeovers? Where does a slow machine's core go, function by function?

Each figure is one run of 30 to 40 s with seed 41177, in turn on the same machines. A has the wake-ups, the time-out and the priority. B adds the journal and the planner's changes.

| Kind | Build | Hz | Age p50, p99 in ms | `plan`'s age | Calm falls | Leads moved needlessly | us a controller-tick | Busiest recorder, GB a day |
|---|---|---|---|---|---|---|---|---|
| `line` | A | 49.7 | 148, 282 | 226 | 1 | 57 | 563 | 143 |
| `line` | B | 49.6 | 149, 283 | 215 | 0 | 106 | 550 | 72 |
| `junctions` | A | 47.1 | 383, over the limit | 387 | 2,814 | 44 | 590 | 169 |
| `junctions` | B | 48.6 | 296, 461 | 421 | 151 | 69 | 589 | 74 |
| `junctions` | B, while profiled | 48.9 | 294, over the limit | 421 | 551 | 41 | 587 | 74 |
| `stations` | A | 47.7 | 392, over the limit | 360 | 5,242 | 68 | 603 | 176 |
| `stations` | B | 47.8 | 393, over the limit | 429 | 6,811 | 54 | 593 | 103 |

Cutting off a site from `line` under B left a lamp gap of 1,151 ms and 348 falls. It also showed [a bug in the recorders' times](bugs/n-catch-up-times-after-a-cut.md).

The profile is flat: no function has over 1% of a core. The one surprise was 2% for looking up the peers' names, each once a second on a new thread. They are now looked up at one a second in all.

## Third question

Leads still moved about every two seconds, though no bare timer was ever more than 60 ms late. Does the machines' network or disk stand still for longer than their processors do? The benchmark now probes both.
And do changes and clients drop lamps on `line`?

They do. In 30 calm seconds of `line`, the worst timer was 92 ms late, but an fsync took 630 ms and a network was silent for 334. All the long silences were on machines with a steal of 20% or more.
On the slowest, the supervisor stood still for 2 s. Cutting off a site then stalled the whole railway until the cut healed, and `junctions` ran at 38 to 42 Hz.

That raised a fourth question. On a full machine, real-time priority leaves the tunnel and the kernel's disk threads only what remains. Does it cause these stalls? One cluster can compare it with a niceness of -10, and with neither.

`junctions` ran for 20 s nine times, in turn. These machines were the worst that we had: the steal of the worst was 37 to 81%.

| Priority | Hz in three runs | Longest fsync, ms | Longest silence of a network, ms |
|---|---|---|---|
| Real-time | 46.1, 45.9, 45.3 | 1,069, 389, 457 | 1,085, 160, 245 |
| Niceness -10 | 28.6, 28.9, 28.7 | 105, 101, 335 | 140, 180, 413 |
| Neither | 29.1, 27.4, 30.5 | 111, 195, 186 | 132, 367, 524 |

The guess was half right. Real-time priority does lengthen a full machine's fsyncs, but a quorum hides one slow disk. The silences come under every priority. It stays, since it gains 16 Hz on such machines.
A rate is set by the slowest machine, and so differs more between two rentals than between two builds. Only runs on the same machines can be compared.

## Fifth question

Cores now send their rows straight, ticks are more even, and drivers look less often. None of that has run on real machines. In turn with the release, on the same machines, what do `line`, `junctions` and `stations` gain or lose?

Seed 60733 ran for 20 s, three times each, in turn. The new build is `9413a48b` at the default limit. The release needs a limit of 900 ms, so the falls do not compare. Every value equalled the reference.

| Kind | Build | Hz | Age p99, ms | `plan`'s age | Calm falls | Leads moved | us a controller-tick |
|---|---|---|---|---|---|---|---|
| `line` | release | 48.9, 49.8, 49.35 | 472, 352, 483 | 669 | 0, 0, 0 | 27, 0, 13 | 341 |
| `line` | new | 48.45, 49.6, 49.45 | 358, 249, 220 | 212 | 6, 0, 0 | 28, 12, 12 | 530 |
| `junctions` | release | 44.15, 43.4, 44.55 | 691, 718, 705 | 729 | 3, 0, 1 | 7, 5, 1 | 399 |
| `junctions` | new | 49.05, 49.45, 49.1 | 417, 381, 420 | 333 | 0, 0, 10 | 4, 1, 9 | 555 |
| `stations` | new | 49.25, 49.45, 49.4 | 451, 392, 408 | 371 | 16, 0, 0 | 3, 0, 9 | 548 |

The worst machine's steal was 14 to 46%. The bare probes are not independent of the build: the longest silence was 65 to 93 ms under the release, and 103 to 178 under the new build, with one of 1,021.
The longest fsync was 21 to 94 ms against 51 to 174. So our own load or priority causes part of the stalls, and CPU is still the lever.

Cutting off a site from `line` left a saved gap of 331 ms and a lamp gap of 375, with 18 falls and 110 blinks. With clients that export, verify and back up, 17 lamps fell in 25 s.

## Sixth question

Since then, the sensors of a line keep level, a lamp takes a new leader's first value, and late leaders get a longer time-out. All three aim at these machines, and none has run on them.
What does 0.5.0 give in turn with the release, when a site is cut off, and over ten minutes with clients?

This was our most crowded rental. Hypervisors took 52 to 64% of the worst machine's core, and a bare timer was 50 to 137 ms late in every run.
Seed 51283 ran for 20 s, three times each, in turn. The new build is `1ede1de9` at the default limit, and the release had a limit of 900 ms. Every value equalled the reference.

| Kind | Build | Hz | Age p50, ms | Age p99, ms | Calm falls | Leads moved | us a controller-tick |
|---|---|---|---|---|---|---|---|
| `line` | release | 48.05, 40.0, 47.35 | 296, 382, 317 | 662, 848, 718 | 16, 72, 59 | 39, 85, 64 | 360 |
| `line` | new | 46.0, 47.7, 48.3 | 192, 179, 177 | the limit, 456, 384 | 105, 111, 14 | 71, 46, 47 | 561 |
| `junctions` | release | 34.85, 37.2, 39.2 | 715, 682, 626 | the limit | 2,374, 1,016, 173 | 62, 76, 64 | 486 |
| `junctions` | new | 41.0, 42.7, 44.85 | 467, 475, 405 | the limit | 9,676, 8,175, 4,481 | 47, 68, 5 | 632 |
| `stations` | new | 42.3, 37.1, 40.7 | 473, the limit twice | the limit | 8,179, 27,203, 17,962 | 67, 117, 66 | 666 |

These are far worse than the fifth question's, so we also ran that question's build once on these machines, in turn with the new build. It gave 37.15 Hz against 39.0 on `junctions`, and 41.55 against 47.65 on `line`.
So the machines explain the loss. They also hide any gain: `line`'s median age was 205 ms before and 192 after, and the number of leads that moved did not fall.

Cutting off a site from `line` for 7 s left a saved gap of 874 ms, a lamp gap of 1,146 and 283 falls. **The cut's end was worse**: 3,026 and 3,490 ms, with 709 falls. Lamps saw that gap, so it is no error of dating.
We did not trace it. We guess that a third of all recorders and standbys catch up at once, on machines with no time to spare.

We did not run the ten minutes, since lamps already fell within 20 s.
