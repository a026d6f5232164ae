# Rows that are encoded once

**New link cells and a shorter firing loop save 17 to 23% of a channel's instructions, and make link cells 40% longer. The aim of 20,000 to 25,000 instructions was missed: a channel of `junctions` runs 37,000.** The change is `37df19a9`.

## Problem

After [the flat engine](flat-engine.md), one channel of a leader of `junctions` ran 58,500 instructions in 1,650 lines of code. About 13,000 were for links. A row was encoded again for each cell at each trigger, first as an instalment and then as a
committed row. Each time its three stamps were translated, with a sum over the clock's slips for each. The reader parsed and dated every row again, though it had half of them.

## How it was measured

The meter, `9849bd4d`, runs a calm cluster in one process, with standbys, drivers, recorders and gates. It builds only the core, with the release's settings, in under a minute. `callgrind` counts channel A in each trigger of a leader, and the simulated
cache is flushed before each, so its misses are the lines touched. Unlike a replay, it survives a change of format. It leaves out the comparator, the code's hash and the kernel.

The prototype that the plan was based on runs 37,100 instructions for both channels on the same programs, of which about 6,900 hash code. So **the floor is about 15,000 a channel**, and 4,000 of those are the model's operations.

## Design

| Part | Before | Now |
|---|---|---|
| A row's bytes | made for each cell, or copied from a memo if the row is wide | made with the row's digest, and copied into each cell |
| Rows that are not committed | a run of each export for each tip | the same run, with a mark of five bytes for each |
| Rows that the reader has | parsed | passed by their length |
| Stamps | three varints, which the writer translates | one word that counts from an echo. The reader translates those of new rows. |
| Acknowledgements | four varints | two words, and equal ones share those |
| Slips | summed for each stamp | summed once for all readings under 400 ms old, if that gives at most 3 ms |
| A stage | looks at its reads, windows and streams at each try | looks at its reads once, and at local windows only where the last ones ended |
| Scans | gathered at each sweep | gathered again only if a sensor has time left |

Stored plans fix the size of each cell, so the new fields had to fit what the release reserved. That is why a cell's ending is read from the back, and has no offset at the front. Log entries are as they were.

## Result

Each pair is the commit and its parent, which already had the cheaper duties round the engine. Instructions include the hints to the cache.

| Model | Instructions before | After | Lines of code | Lines of data | Link bytes a tick |
|---|---|---|---|---|---|
| `junctions` 24 | 47,500 | 37,200 | 1,344 to 1,229 | 445 to 451 | 167 to 244 |
| `clique` 20 | 151,500 | 116,300 | 1,377 to 1,266 | 858 to 877 | 1,131 to 1,602 |
| `telemetry` 16 | 128,300 | 99,500 | 1,524 to 1,413 | 963 to 978 | 464 to 593 |
| `country` 40, its interlocking | 770,000 | 637,000 | 1,481 to 1,358 | 3,468 to 3,603 | 263 to 381 |

Alone, on the flat engine and without hints, the cells, slips and a buffer of fixed size for entries took `junctions` from 58,500 to 50,000, and the firing loop from there to 47,900. The loop changed no byte of any link cell in calm running.

Varints of nine or ten bytes, as most reals have, then lost their loop. That took the sender of `wide` from 2.82 to 2.13 million instructions, and changed no byte.

We took the longer cells since [a datagram costs the same at any size](prices-on-rented-machines.md), and links are a third of a controller's bytes. Where cells fill their datagrams, as in `clique`, the medium has more to send. That was not timed.

Release builds of 0.6.0 and of a commit soon after this one ran at once on four busy cores, each under `scripts/bench-trigger`. The later one has the cheaper duties too, so this is not the engine's own gain.

| A leader's trigger, us | `junctions` 24, twice | `country` 24 | `clique` 12 |
|---|---|---|---|
| 0.6.0 | 165, 136 | 205 | 209 |
| With both changes | 124, 102 | 150 | 156 |

Under `perf`, a leader and its standby of that build took 201 us together. The kernel had 67, the process's own loop 32 and the hints 10. The engine, links and machine of both channels had about 30, so even an engine at the floor would leave most of a trigger.

## What failed

- **Sixteen bytes for every acknowledgement** broke the test of a table's traffic. All parts of a wide row have the same one, so a count now stands for repeats.
- **One sum of slips for all recent readings** kept a freeze of 90 ms in the ages for 400 ms longer, which a test found. Sums over 3 ms are now exact.
- **Loading a stage's registers without a check of each** saved a tenth of a firing in `junctions` and nothing in the interlocking. A read costs 75 instructions for its label and its place, and a value only 11.
- We had guessed 5,000 instructions for the links, and they take 8,000. A run costs about 550 to write and 650 to read, and the machine code shows no waste in them: a digest takes 25 a value, and a row's stamps 80.

## What stands between this and the floor

Roughly, in thousands of instructions, for one channel of `junctions`:

| | Links, gate and clocks | Firing and pace | Operations | Log's records | Scans | Outputs, roles and health | Ports and log's writer | Hints |
|---|---|---|---|---|---|---|---|---|
| Now | 9.5 | 5 | 2.7 | 3.5 | 2 | 6 | 5.5 | 2.5 |

The prototype does all but its operations in 11. The dearest function here has 7%, and each rule that it lacks costs 300 to 900. We built no straight path for calm triggers. It would have to apply the same rules, since digests, stamps, marks and
cadence all act in calm running, and the rules that do not act cost a comparison each. So the rest needs fewer rules, such as latching and logging only changes.

## The largest interlocking

That of `country` 1,250 has 2,347 stages, 209,000 operations, 2,097 mirrors and 2,305 exports. **We have not shown that it takes 4 ms.** Channel B runs 19 million instructions and misses a cache of 1 MiB 129,000 times.
The meter replayed its samples on huge pages, with no comparator and no shared memory. These are the least and greatest medians of three runs of 30 triggers, on a shared machine:

| ms a trigger | Channel A before | Channel A now | Channel B now |
|---|---|---|---|
| One trigger after another | 1.6 to 2.0 | 1.5 to 1.6 | 1.4 to 2.1 |
| After 40 MB of other reads | 2.3 to 2.5 | 2.2 to 2.7 | 2.2 to 3.5 |

So both channels take 3 to 6 ms, and this change's gain is within the noise. While other builds loaded the machine, one channel took 6 to 8 ms. It waits for memory, and B's dearer arithmetic hardly shows. This is B's profile at that time:

| Loads and rows | Scheduling | Links and digests | Operations | Hints | Other |
|---|---|---|---|---|---|
| 20% | 21% | 22% | 16% | 4% | 17% |

Gangs would shorten only the operations, so we tried their cheap half first: the planner sorted stages by depth and size (`61ae1b1e`). That saved a quarter of the mispredicted conditional branches in `callgrind`, but touched 5% more lines, and is not in use.
The chains of a control table differ from stage to stage, so little code is shared.

Hints for the rows of the stage three places ahead (`c0bcd2f8`), in place of those for all rows at the start, gained nothing in six pairs of runs.

What might work is less data. A stage has about 400 bytes of records, which four passes walk, and each row has a label of 32 bytes. Booleans in words would shrink rows, loads and chains together.

## Open

`plan` still prices a stage at 0.1 us, a row at 0.3 and any operation at 4 ns. That comes to about 3.3 ms for the interlocking, but by the shares above a stage costs nearer 0.8 us. Products and remainders are still priced like sums. The same prices choose the shadows, so they should change only with a run of every kind before and after.
