# A step touches only the logs with news

## Problem

Recorders took 113 us of a controller-tick's 520, and the aim is 40. A step comes every 5 ms, so a log has news at one step in four. Yet each step went through every log: for its election, its cells, four checksums, two rows of receipts and the clients' counts.
It also asked the cache for every table of the port, and for every cell that it had never read.

## Changes

| Change | How |
|---|---|
| An agenda | A flat table has three cells and one deadline for each log. Only logs that are due get the old treatment, which is unchanged. Bits set by the medium would save the look at three versions, but cost it a locked instruction for each cell. |
| A checksum for each log | It is compared when the log is next used, and the table has no other way in. So every check stays. The review for catching up uses every log each 40 ms. |
| No prefetch of whole tables | Only the logs that are due are asked for. |
| Echoes once in 20 ms | The writer's next trigger brings the mark anyway. Elections, starts, changes and clients that follow get every step's. |

## What each gains

**The aim is missed by far, and no gain in CPU is proven.** On 63 one-core machines, recorders took 168 and 181 us before these changes, and 178 and 179 after. A zone there has 30 logs, so a step costs some 400 us whatever it touches.

A throwaway build turned each old way on again, in turns of 250 ms within one run of `junctions` on three hosts. It was a development build on four cores of a busy machine. The first run had 96 controllers and a disk, and the second 72 and a file system in memory.

| Turned on again | More us a controller-tick in the committing threads: the median of 21 turns, in each run | Datagrams a second, in each run |
|---|---|---|
| Nothing | (71, 72 in all) | 4,544, 3,724 |
| Every log is due at every step | 2.5, 8.6 | 4,616, 3,792 |
| Every log's checksum at every step | 8.0, 2.8 | 4,640, 3,792 |
| The prefetch of whole tables | -2.5, -5.7 | 4,400, 3,780 |
| An echo at every step | 7.0, -6.9 | **5,764, 4,696** |
| All four | 5.6, 16.7 | 6,056, 4,644 |

Both runs made only 44.7 Hz, as the release did on those cores then (45.5). The quartiles of those differences lie 20 to 90 us apart, so only the datagrams count: rare echoes save a fifth of them on one machine.

In a profile of the new build, the committing thread had 80% of a recorder's samples: 34 in the kernel, 8 in compression, and no other function over 3. **What stands in the way is the number of steps with an fsync.** A study had put 3.3 us on each log at each step, and we trusted that for zones of any size.
Only fewer commits can reach 40 us: a longer step, larger zones, or entries only for changes.

## What failed

**Echoes every 40 ms**, as first planned. Three tests showed that a start or an election then needs one more trigger, since the dead writer's last entry is not yet settled when promises hide the receipts. At 20 ms the echo has left before any leader is overdue.

## The fsync stays on the loop

Nothing may be shown before it is durable, so a thread of its own would only add two wake-ups to each step. What it could gain is that a recorder with a hanging disk goes on judging leaders, but such a recorder can promise nothing.
[On real machines](hosts-time-out-together.md#on-real-machines), one slow disk held nothing up. The thread is needed once a medium and its recorder share a cycle.

## Ranks

All triggers had one real-time priority, above the recorder's. Units allow only four priorities, so the order is now: media; recorders that serve, drivers and feeders; controllers; large controllers and recorders that are starting.

One core ran a small controller beside one of 150,000 instructions, which was killed six times. These are single runs, with the small controller's longest gap in ms.

| Data on | Before: calm, kills | After |
|---|---|---|
| A file system in memory | 94, 335 | 25, 26 |
| A disk that other work kept busy | 157, 643 | 75, 370; 100, 544 |

The second row proves nothing. A run with no real-time priority, beside the last one, had 94 and 565, so those gaps were probably the shared disk's. It needs repeating on a quiet disk.

Two large controllers on one core still take turns of 100 ms.

## Second reading

A second reader checked the agenda and the checksums: an alarm covers every cell that a step reads, and a damaged log reaches no cell, batch or reply.
