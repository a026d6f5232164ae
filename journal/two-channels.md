# Two channels in each controller

[The design](../docs/internals/channels.md) is in the manual. This page has how it was chosen, what it costs, and what failed.

## Problem

Model-run outside testing flipped 34,000 random bits in controllers of `18f93c1f`. Of those, 28 saved a wrong value, 5 lit a lamp too permissively, and
17 stopped the railway for good. One bit in the timer ran a controller at 100 Hz, which `status` called healthy. We then found that feeders were no better:
11,193 flips in a feeder of an input file put 301 false inputs in the log.

## Options

The first three rows were simulated or prototyped before this work, and their figures are taken from there.

| Option | Result |
|---|---|
| Three live copies of each controller, or recorders that recompute their zone | 15 to 29 Hz on one-core hosts |
| Two copies of the state in one process | No wrong value from 21,900 flips in data, but 38 trials of 52 went wrong from flips in the shared code. It added 12 us to a controller-tick. |
| The same, with the crates compiled twice | No wrong value from 9,200 flips in code. It added 19 us. |
| **That, with other arithmetic in channel B, and checks on the timer, the program and the code** | Chosen. See below. |

### How both channels get the same samples

The prototype recorded each of channel B's calls on a tape, and played the tape to channel A. A replay samples up to 65 times in a trigger, so the tape had no useful
bound, and could allocate. Now each channel has its own copy of the port, which is filled once, before the clock is read. A trigger is then atomic, as it always was in the
simulator. The price is that no cell leaves before both channels have finished, so the early publishing of link cells is gone.

### How the channels get separate code

Five small manifests compile the sources of the core again. Copying the program's pages at run time was rejected without a trial, since every process would hold a private copy.

We guessed that separate crates would be enough. A search of the disassembly showed otherwise:

| Still shared | Cure |
|---|---|
| XXH3 for inputs over 128 bytes, which is never inlined (seen in its source) | Channel B uses another implementation. |
| Two functions of `postcard`, one of the standard library's sort, and 128-bit division: 190 bytes | They are hashed between the two channels' triggers. |
| `memcpy`, `memcmp` and `memset` | The same. The compiler calls these from anywhere, so no copy of them can be given to one channel. |

A hash *between* the channels leaves no window. Damage before it is found, and damage after it cannot have reached channel B.

### What is hashed, and by whom

The program has 26 MB of code, which no controller can hash in a second. A linker script gathers the channels into 1.5 MB, which is 32 kB a trigger. The script is why the build
needs LLD or GNU ld; both were tried. The rest of the program is hashed by each medium and feeder, once in 4 s. Much of the 1.5 MB runs only at a start, and could be left out.

The two channels' programs are compared with each other, and not with a stored hash. That needs no new hash after a recovery, and it covers each stage's state too.

### Channel B's arithmetic

Complemented words defeat a stuck bit, but our first version would not have defeated a unit that *inverts* one bit of each result. Both channels used the one multiplier and divider, and
an error of plus or minus 2^k is the same in both about half of the time. We saw this on paper, before any test. Now B gives the multiplier half of an operand, so that an error has twice the weight,
multiplies each quotient back, and compares by the borrow of a subtraction. In 4 million cases, over 10 units and 20 kinds of slip, the channels never agreed on a wrong result. That is a
model of a processor: a real one uses its adder for addresses too, and most such defects simply crash it.

`rustc_apfloat` and the complemented integers agreed with the hardware in all of 10 million cases, a quarter of them on reals.

## Cost

**The aim of 15 us a controller-tick was missed.** Release builds ran side by side on a 32-core virtual machine whose load was 110 to 180 from other work. No idle machine was to be had.
There the old controller took about twice what [it takes when idle](cost-of-a-trigger.md), so we estimate, but have not measured, 20 us on an idle machine.

| `line`, three runs each, in us for each controller and 20 ms | `18f93c1f` | Two channels |
|---|---|---|
| Controller, of 60 | 57.1, 57.3, 55.4 | 99.7, 97.6, 94.2 |
| Media | 39.0, 38.3, 34.7 | 41.9, 41.9, 38.7 |
| Feeder | 1.9, 1.9, 2.0 | 4.2, 4.0, 3.9 |
| Controller, of 40 (`scripts/bench line 40`) | 56.8, 59.4, 60.6 | 104.2, 103.2, 102.9 |
| Sensor to aspect there, median and p99 in ms | 20 and 45, 45, 34 | 20 and 45, 45, 40 |
| A controller's memory there, in KiB | 1,281 | 1,479 |

No cell was added, and none grew. A profile of the new controller, by symbol:

| Part | Share of its time | About, in us |
|---|---|---|
| Channel A | 27% | 26 |
| Channel B | 27% | 26 |
| The kernel | 17% | 16 |
| The loop, the ports and the comparator, with the cold misses after each wake | 12% | 12 |
| Hashing code, in rotation and between the channels | 6% | 5.5 |
| `memcpy` and `memcmp` | 3% | 3 |
| Reading and checking the clocks | 1.4% | 1.3 |
| Hashing the program | 0.5% | 0.5 |
| Not attributed | 6% | 6 |

So two thirds of the added time is the second run of a state machine with cold caches. Prefetching the channels' copies of the cells gave 98.0 us against 100.3, which was within the noise, and was not kept.

| One controller with a chain of 9,000 operations, one run, in us a tick | `18f93c1f` | Two channels |
|---|---|---|
| Integers: `*`, `+`, `mod` | 92 | 201 |
| Reals: `*`, `+`, `/` | 191 | 826 |

A software real costs about 65 ns under that load. A controller with 100,000 real operations would take 7 ms or more of its 20. [Later measurements](two-channels-tested.md#prices) price each operation on reals for the planner.

## Flips

Bits were flipped through `/proc/PID/mem` in deployments of 4 controllers with standbys on 3 hosts, and for feeders in a local run. The oracle was a Python copy of the model, and the input file.

| In | Flips | Wrong values, false inputs or lasting stalls |
|---|---|---|
| Any data of a leader | 33,187 | 0 |
| Its words that change all the time | 1,811 | 0 |
| Its code | 1,328 | 0 |
| Any data of a standby | 15,019 | 0 |
| A medium's data | 19,986 | 0 |
| Its code | 719 | 0 |
| A feeder's data, with a file, random inputs or no command | 29,276 | 0 |
| Its code | 769 | 0 |

The runs were on several commits. For 42,400 of these flips the oracle also accepted an occupied track within 15 scans of a train, because by then such a tick was logged with no flips at all.
Of 567 ends after flips in a leader's data, 152 were differences between the channels, 121 damaged programs, 42 other checks, 18 hangs, and the rest crashes.

We expected flips to stall the old medium often. It survived 9,837, with 43 crashes and no stall. So the medium's inspection is justified only by reading: one bad bit in a route, or in the number
of the frame that last wrote a cell, would lose that cell for ever. Restarting every medium at any stall was rejected, since it would add handshakes to every outage.

## A faulty host

| Question | Choice |
|---|---|
| How do two instances learn that both have differed? | Through the hosts of their recorders. The instances' notes were rejected, since a boot that dies within a few triggers may never show what it has heard. |
| Does a crash count against a host? | No. A panic is as likely to be our own bug. |
| When does a faulty instance start again? | After 300 ms, if it has a standby. In the simulator, its gap was then never longer than a dead leader's, over 10 seeds. |

Our first rule elected any sound instance in place of a faulty one. In the simulator, a sound standby that was cut off from its neighbours took the lead, stalled, lost the lead and took it again,
at 0.6 Hz. It must now count its neighbours first, which delays a hand-over by up to 3 s.
