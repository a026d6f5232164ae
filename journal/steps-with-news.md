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

GAINS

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
| A disk that other work kept busy | 157, 643 | DISK |

Two large controllers on one core still take turns of 100 ms.

## Second reading

A second reader checked the agenda and the checksums: an alarm covers every cell that a step reads, and a damaged log reaches no cell, batch or reply.
