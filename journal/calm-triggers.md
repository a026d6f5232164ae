# A calm trigger

**Work on change saves a leader 19% and a standby 28%, and the order of the code 4% and 6% more. The aims of 55 to 60 us and 27 us are missed.**
With [the engine's part](flat-engine.md), a leader takes [26% less than the release](#against-the-release), and a standby 37% less. The best run took 77 and 35 us.

## Problem

A leader's trigger took 112 us on a quiet machine, and a standby's 40, where a bare timer takes about 25. Two thirds of the first and all of the second lay outside the engine.
There was no hot spot. Each trigger decoded three statuses, a scan and a pulse that had hardly changed, judged each input anew, and encoded the same bytes again, all in code that no cache held.

## How it was measured

Runs in turn differed by up to 40% on the shared machine, and runs side by side in `scripts/bench-trigger` by more than most steps gain. So each controller of one deployment ran another build, and the builds
moved on by one in each round. A fit took out the controller and the round, and left a standard error of 0.7 to 0.8%. That was `junctions` 48 on four busy cores, and programs with only a controller in them, with the release's settings.

Instructions, lines and pages of code are from real controllers under `callgrind`, which still keep time. Pages of data are from `/proc/PID/clear_refs`.

This method has a trap. **Builds that share a file share their code in the caches.** Three variants of one file seemed 14% cheaper than copies of it. So all figures here are between separate files, and are higher than one build alone would be.

## Steps

| Step | Leader | Standby | Method |
|---|---|---|---|
| The flat engine, to begin with | 257 us | 91 us | |
| The writer's outlook, pulses, inputs at rest, kept runs, checks in bursts | -13% | -14% | one run side by side |
| Those, and repeated scans, the idle standby's own path, the report (`993ddccf`) | -19% | -28% | the fit |
| Hot functions first, one loop for all hints, the code's hash fetches ahead (`70f60b49`) | -4% | -6% | the fit |
| A shorter list, hints for each hot page, the drivers' port in a batch (the same commit) | -2% | -4% | the fit |

The parts of one row were not timed apart. The last three rows had Fletcher's sums for the code's hash, and [`xxh3` is back](#what-failed) at a price that was not timed.

| Part | A calm trigger now |
|---|---|
| Statuses | compares the bytes round a receipt's length, digest, echo and clock with the last, and takes just those four. All that follows from the rest is an *outlook*, which is worked out on a change. |
| Control cells | does nothing. |
| Entry cells | encodes and hashes one run for all recorders that are level. |
| Scans and pulses | takes the times, if the other bytes are the same. Each lease is still compared with the clock. |
| Inputs | checks that nothing has changed on which the last verdict rested. |
| Output cells | encodes each committed value once, where it did so eight times. |
| Probes and invitations | does nothing until a report finds a buffer idle. |
| An idle standby | does not look at its log. |
| Checks of code, program and cells | does nothing seven times in eight, and then eight turns. They go by the timer's count, so a node that rests finds damage as soon. |
| The hash of shared routines | is left out if channel B has written nothing. |

No format has changed. In 88 of the simulator's tests, 2,226 of 2,234 clusters wrote the same cells as before. The other eight put a controller back with its memory, and the first difference is a role that is not shown again.
A real port never wrote that either, since it compares seals.

## Against the release

These are whole release builds of `f04df5c6` and of the tree with all these steps. Two runs of `scripts/bench-trigger junctions 24` shared four cores, so each left the other's caches cold.

| Seed | Leader, us: release, new | Standby, us: release, new |
|---|---|---|
| 1 | 154, 112 | 78, 48 |
| 2 | 157, 117 | 78, 50 |
| 3 | 177, 131 | 88, 56 |

That is hardly more than the steps above give without the engine's, and we have not found why. Those were timed from a later start, and in a smaller program.
Three earlier pairs in turn, of `junctions` 48 and with the program that has only a controller, drowned in noise: 137 and 94, 124 and 110, and 97 and 98 for leaders.

## Where the time goes

This is a profile of the best run, in us. The sampler saw three quarters of a leader's time and half of a standby's, and the rest is probably the kernel's.

| | Kernel | The loop, with the first instruction and the first page | Hints | Checks | C library and clock | All else |
|---|---|---|---|---|---|---|
| Leader, 56.5 | 7.0 | 6.2 | 6.1 | 1.7 | 3.0 | 32.5 |
| Standby, 19.0 | 5.0 | 5.9 | 1.5 | 1.0 | 1.1 | 4.5 |

The first instruction after the sleep waits 3 us, and the first touch of the stack 1 us, since no level of the page tables is in a cache. A bare timer pays that too.
A standby's channels now take less than its wake-up. A leader's remainder is mostly the engine, and no function of it has over 2.5 us.
Before the code was ordered, a leader touched about 160 pages of code and 52 of heap, and a standby 27 and 14.

## What failed

- **Fletcher's sums for the machine code** took 7,000 instructions a trigger, where `xxh3` took 19,000, and still 5.9 us, since the time is in the misses. A second reader then showed that they miss the top bit of one lane in two lines,
  which is what a bad column of memory does. `707b1bf9` went back to `xxh3`, and kept the fetching ahead.
- **A writer that shows its demand only on a change** made the script for rule 17 harmless even without the rule, since that script counted on an old demand coming back. [The scripts now show it again](replaced-tests/log.md).
- **Hints for every line of hot code** cost a standby 6%.
- **Hints for the stack and the code** are worth only 2% to a leader and 1.5% to a standby, now that the code is in order.

## Not done

| Option | Gain | Why not |
|---|---|---|
| One entry cell for three recorders | under 1.3% (measured earlier) | A cell has one reader throughout the medium, and the datagrams would be the same. |
| The role at every second trigger | about 1% (argued) | It takes 20 ms from a lease of 100, on which lamps depend. |
| Rarer reports of health | up to 3% (argued) | `status` and the note of what is committed go by that interval. So a leader writes as many cells as before. |
| A profile-guided build | 16% (measured earlier) | It needs compiler flags, which `cargo install --git` takes from no file of the project. |
| A program for nodes alone | 4 to 8% (measured earlier) | The order of the code probably gets the same, and an upgrade moves one file. |
| `opt-level = 2` | about 2%, and a fifth less hot code | It is near the noise, and was not timed on the planner or a large interlocking. |
| `glibc.pthread.rseq=0` | 0.7% and 1.6% | It is near the noise. The C library's AVX2 routines in place of AVX-512 showed nothing. |
| Fewer readings of the clock | under 0.5 us | All 13 take that. |

## Next steps

1. Hints take 6 us in which nothing else runs. Channel A's could be given from a table while channel B runs.
2. A leader's 52 pages of heap hold about ten pages of hot data (argued). Each large buffer has its first lines on a page of its own.
3. The hashed code is 1.8 MB in the whole program, of which a calm trigger runs a ninth. Loading and sorting take much of the rest.
