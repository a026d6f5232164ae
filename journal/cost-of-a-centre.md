# The cost of a central interlocking

## Problem

On [real machines](country-on-real-machines.md), a country's largest interlocking took 10 ms a trigger, and so could hardly make up a lost tick. We guessed that its control tables were the cost.
**They were an eighth of the time.** The rest is spread over its stages, reads and exports.

## Method

The simulator wrote one controller's samples to a tape, and a release build of both channels replayed it. That took 10 ms a trigger too. The machine has no hardware counters, so `callgrind` counted instructions.
Every variant wrote the same bytes to every cell. The tape is on the branch `replay-tape`. It was not kept, since each change to a cell outdates every tape.

| Controller | Stages | Reads | Exports | Operations | Cells and bytes written at a trigger | Triggers on the tape |
|---|---|---|---|---|---|---|
| The largest of `country` 1,250, seed 7751 | 2,513 | 11,745 | 2,111 | 156,680 | 651 and 122,000 | 149 |
| The largest of `junctions` 640 at three sites | 173 | 2,103 | 218 | 22,678 | 230 and 28,000 | 199 |

The tapes are of `3ad3a3ee`, before channel B did [each operation both ways](wrong-in-both-channels.md). They include the start, when many ages come late.

## Roofline

At five instructions for an operation, ten for a byte of a cell in either direction, and fifty for a read, the interlocking's two channels need about 8 million instructions a trigger. They ran 51 million.

## Options

Each row adds one change to the row above. The figures are millions of instructions a trigger, in both channels.

| Change | Interlocking | Junction |
|---|---|---|
| Before | 50.8 | 7.58 |
| A chain of `and` or of `or` is one step, which stores only its last result. | 48.1 | 7.60 |
| Later sweeps of a trigger skip a stage until the row that it lacks has come. | 46.1 | 7.50 |
| A late age is passed on only to the stages behind it. Before, all stages dated 20 rows again. | 42.8 | 7.34 |
| A large program is not prefetched, and a buffer without exports looks for no digest. | 40.1 | 7.26 |
| Rows are found, windows tested and registers loaded with fewer checks. | 38.6 | 7.06 |
| Committed rows are found and stamps translated without calls. A median controller gains 2.5%. | 38.3 | 7.03 |

**The time fell by less than the instructions did, if at all, until the memory was on huge pages.** These are medians of five replays in ms, side by side on a loaded machine.

| | Before | Fewer instructions | Also on huge pages |
|---|---|---|---|
| The first three changes, with the rejected prefetching, at a load of 50 | 10.0 | 9.3 | 8.0 |
| The first five changes, at a load of about 150 | 16.3 | 17.4 | 14.4 |

A junction gained only 3% from huge pages, so only a controller with a file of 1 MiB or more gets them.

## What failed

We guessed that the interlocking waited for memory, one miss at a time. So we prefetched each stage's lists and rows a few stages ahead, and each cell's rows a cell ahead.
For stages, the interlocking went from 18.9 to 17.4 ms in one trial and from 9.4 to 10.3 in the next, and the junction lost 8 to 10% in both. The code is on the branch `warm-ahead`.

## What is left

The plan is the lever. Hundreds of stages have one operation or none, and exist only to export a value or two. Each export's rows and ages are also encoded again at every trigger until they are acknowledged.
Channel B's products and quotients are dear by design.
