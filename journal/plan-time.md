# The time before the first tick

## Problem

`clique` has 550,000 operations and 94,000 reads, six times as many as the other kinds. `plan` took 1.8 s against
a goal of 1, and the first tick 2.6 s against 2. With shadows, `plan` took 20 s at 50,000 blocks.

A flat profile had no function over 7%. Samples sorted into slices of 50 ms said more: one core worked, and a
second passed between the end of planning and the first process, in copying, serialising and freeing.

## Options

| Option | Outcome |
|---|---|
| mimalloc, or huge pages in `malloc` | No gain that showed through the noise, in three runs each on a loaded machine. We had blamed page faults, which have a quarter of the samples. |
| Build the netlist, the stage graph and the node files on all cores; sort in parallel; free on another thread | Kept. Plans are byte-identical. |
| Simulate each level of a tick on all cores | Kept for wide graphs. |
| Flatten each block on its own core | Not built. Flattening is now 0.6 s of `clique`'s plan, but a same-tick cycle must be found in the whole model before anything is simplified. |

`d059d9e` and `b3a3fe7` in turn on an idle machine with 32 cores, with fresh seeds. Seconds, as the median and range of three runs:

| | Before | After |
|---|---|---|
| `clique --no-shadows`, first tick | 2.56 (2.56-2.56) | 1.85 (1.80-2.05) |
| the same, `plan --json` | 1.89 (1.74-2.49) | 1.58 (1.56-1.59) |
| `clique`, first tick | 3.9 (3.8-4.9) | 2.9 (2.9-3.4) |
| `junctions` at 50,000 blocks, `plan` | 19.9 (17.1-20.0) | 14.1 (12.5-15.9) |
| `ring` at 50,000 blocks, `plan` | 15.1 (13.7-15.2) | **28.2** (23.9-30.4) |
| the same, `--no-shadows` | 9.3 (9.1-9.6) | **11.8** (10.9-12.4) |

## What failed

We tuned the parallel simulation on `junctions` and `clique`, which have a few wide levels. A ring has many
narrow ones, and woke threads for each: it took twice as long. Now a narrow graph stays on one thread. Threads cannot
share a cache of recent triggers, though, so that went, and a ring pays for it. Side by side on a loaded machine the
loss with shadows seemed gone. In turn on an idle one it was not: 17.0 s (15.4-17.2) at `d059d9e`, and 23.4 s (20.4-23.6) at
`51ac003`. The cache should come back for narrow graphs.

## A country's bundles

`bundle` of a country of 5,000 controllers should take 20 s and 2 GB. A release build took 21 and 28 s, and 2.06 and 2.13 GB, with seed 99 on a loaded machine.
It predicted the rates for 3 s while nothing else ran, and kept a copy of each program for each of three recorders. It now predicts while it wires, and the recorders share one copy.

On an idle machine with 32 cores, seed 99 then took 14.0 s and 1.94 GB, and seed 100 took 12.2 s and 1.79 GB. The older build did not run there, so most of the gain in time may be the idle machine.
The two changes were not timed apart. Another seed may pass 2 GB.
