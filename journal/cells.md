# Cells in shared memory

## Problem

A controller may be killed between any two instructions, and so may a medium. Neither may wait for
the other. And a medium looks at a few hundred ports 500 times a second, nine times out of ten to
find nothing, since a controller writes once in 20 ms.

## Choice

**Two slots and one state word.** The word holds a step counter and both slots' lengths. The step is
odd while a write is under way; the shown slot is `step / 2 mod 2`, and the writer fills the other.
A dead writer leaves an odd step and a whole shown slot, and its successor just starts from there.
There is no repair code. A plain sequence lock has one slot, so a writer killed halfway would leave
nothing to read until it came back.

A reader accepts its copy if the step has moved by less than three. So one whole write may overlap a
read, and only a second one makes it try again. After three attempts it gives up until next time.

**Dirty bits for the medium, versions for the node.** The node sets a bit after each write, and the
bits of up to 448 cells share the file's first cache line. The node is going to look at each of its
cells anyway, so it compares state words, eight to a line. The gap between a write and its bit is
closed by brute force: a starting node sets every bit, and a starting medium assumes them all set.

**Heads and tails.** Cells are sized for the worst case (1,128 bytes for a log cell) and mostly hold
tens of bytes. The first 128 bytes of every slot lie together at the front of the file and the rest
at the back, where a sparse file has no pages until they are touched. A port of 2,000 full-size
cells is over 4 MiB long and takes at most 20 KiB while they are empty (a test holds it to that).
Smaller cells later got smaller heads: see [cache misses](cache-misses.md).

**Locks that need no descriptor.** Each side takes an open-file-description lock on one byte. The
mapping keeps that description alive, so the descriptor is closed at once, and a medium or a
supervisor can hold a thousand ports under the usual limit of 1,024 open files. `flock` cannot tell
two sides apart, and a POSIX record lock is lost when its process closes any descriptor of the file.

## Dirty bits against tallies

Profiles of real runs showed cache misses on cells, and setting a dirty bit is a locked instruction
that waits for the write's misses. So a second design was built (`ee15db4`): the node bumps a tally
with a plain store, the medium then compares the versions of that group of 64 cells, and both sides
touch all changed cells first so that the misses overlap. Both builds ran side by side on a loaded
machine, with three segments. Figures are microseconds of CPU a controller-tick.

| Load | Counted | Dirty bits | Tallies |
|---|---|---|---|
| `medium_load`, 640 controllers, 10 cells each | media | 11.8 | 10.0 |
| `medium_load`, 200 all to all | media | 121 | 110 |
| a real line of 128, two runs | media | 35.3, 24.2 | 37.6, 28.1 |
| | all processes | 146.0, 128.2 | 150.3, 132.3 |

The synthetic load flattered it: there, every cell is busy. A real port is mostly idle cells kept for
restarts, and the likely cause of the loss is that tallies have to scan them. Dirty bits stayed.

## How it is checked

`crates/cells/tests/interleavings.rs` compiles the real `cell.rs` against loom's atomics, with a
writer that dies after each possible number of stores (one reader, up to three preemptions). To see
that the check has teeth, five mutants were run, and each failed it:

- no fence in the writer;
- no fence in the reader;
- the odd step stored with relaxed ordering;
- the reader's first load relaxed;
- a step of three accepted.

The third is the easy one to get wrong. A reader may *start* from an odd step, so that store has to
publish the write before it.

Another test kills a real writer process 20 times in mid-loop.
