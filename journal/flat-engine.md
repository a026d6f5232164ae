# A flat engine

**The flat engine wrote the same cells as the one before, and gained only 3 to 7% of a leader's time. The aim was 65%.** It is the two commits that end at `614e1f78`. "Today" below is the engine before it.

## Problem

A leader's trigger of `junctions` takes about 150 us. A prototype with flat tables took 30% of that, so we expected 55 to 65 us from an engine of that form with today's cells, logs and duties.

## Design

It replaces the old engine in place, so there are never two.

| Part | Today | Flat |
|---|---|---|
| Values | 16 bytes | 8-byte words. One word stands for "see the table of faults". |
| Rows | values, labels and digests in tables of their own | one run of words with all three. A table has a power of two of lines, so a place needs no division. |
| A buffer's readers, exports, streams and reads | partly in shared tables, partly in lists that it owns | spans of one table each, built at the start |
| Stages | a routine each | one tape, on which stages of one shape share their steps |
| Acknowledgements | searched at each question about a window | gathered into one record for each buffer, once a trigger |
| The extent of a replay | passed upstream at each trigger | passed when it has grown |
| Why a buffer waits | worked out in full at each try | a cheap obstacle, which only a health report explains |
| Varints | a loop at each field | one byte in place, and one routine without a loop for the rest |

## Result

Instructions and lines of code are for both channels in one trigger of a leader. They come from [a replay](one-copy-of-the-cells.md#how-it-was-measured) under `callgrind`.

| Model | Instructions before | After | Lines of code before | After |
|---|---|---|---|---|
| `junctions` | 158,400 | 156,700 | 4,357 | 4,023 |
| `country` 40, the interlocking | 1,897,000 | 1,701,000 | 4,029 | 3,772 |
| `clique` 20 | 1,565,000 | 1,490,000 | | |
| `telemetry` 16 | 308,000 | 286,000 | | |

Times are from `scripts/bench-trigger`, on programs with only a controller in them, and on three busy cores. Two runs of one build differ by 2 to 4%.

| Run | Before, us | Flat tables alone | With the shared varints |
|---|---|---|---|
| `junctions` 24 | 170.3 | 167.3 | 160.2 |
| `junctions` 20 | 141.9 | | 137.7 |
| `junctions` 24, at 37 Hz | 127.2 | | 123.0 |
| `country` 20, at 40 Hz, the mean of all leaders | 188.2 | | 175.0 |

The cores could not hold 50 Hz in the last two runs. The hosts of a failed run may have shared the cores in the second. No large interlocking was timed.

The shared varints add about 4% of instructions and still save time, since they touch less code. That is one run, and an earlier form of them [showed nothing](one-copy-of-the-cells.md#options).

On top of `bc549074`, `scripts/record-cells` gave that commit's digests for 96 seeds, and for 2,415 clusters in 85 of the simulator's tests. The unit tests of `port`, `machine` and `protocol` pass, and so do the simulator's tests of channels and formulas.
The timed builds lack its last edits, one of which shares an encoded wide run among mirrors.

Replays of four calm models had shown equal cells before that, yet 11 of the first 16 seeds panicked, where a link's ages were looked up although it had none. So a replay is a meter, and no oracle.

## Why the gain is small

A profile of a leader at 160 us:

| Kernel and return | Code hash | Hints to the cache | Cells and seals | Field | Log | Engine, links and machine | Other |
|---|---|---|---|---|---|---|---|
| 31 | 6 | 20 | 14 | 16 | 14 | 50 | 9 |

A typical leader has two sensors, two stages and three links. One of its channels runs 70,000 instructions, here in thousands:

| Engine | Log's writer | Links | Machine | Varints | Outputs | Scans and trains | Ports | Ages | Hints | Pulses and role | Health |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 11 | 10 | 9 | 7.5 | 6.4 | 6 | 5 | 4 | 3 | 3 | 2 | 2 |

Our wrong guesses were these:

- **That the layout of the data was the cost.** With all data in the cache the channels take [47 us instead of 54](one-copy-of-the-cells.md#where-a-triggers-time-goes), and with warm code 25. The cost is many instructions in cold code.
- **That the engine was most of a trigger.** It is a third. There is no hot spot either: the 100 dearest instructions have 35 us together.
- **That today's formats and rare cases would add 5 to 10 us to the prototype.** It had no tethers, cadence, trains, roles, probes, health or restarts, and a simpler log and format. An engine that must write the same cells keeps every one of those rules.
  So the prototype's 70% probably came from what it left out, and not from its tables. It runs [15,000 instructions a channel](rows-encoded-once.md#how-it-was-measured).

We built no single arena, since [hints to every page of the heap](cold-lines.md) had gained nothing in small controllers, and typed tables need no casts. We built no gangs, since they change the order of a log's records.

## What followed

[New link cells and a shorter firing loop](rows-encoded-once.md) were built on it. They changed the bytes, so `scripts/record-cells` no longer compares the two engines.
