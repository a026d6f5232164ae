# Why ages crept

## Problem

With no fault, the age p99 of `junctions` rose from 131 to 166 ms in 140 s. We blamed drift for filling the windows, and expected [levelling](reserve.md) to end it.

It did not. In the simulator, with 70 controllers on six quiet hosts, the p99 was 124 ms after 10 s and 270 after 240 s. The release gave 136 and 276. The reaction had not moved, so no row was waiting. Only the dating had grown.

## The cause

Each time that another clock gains a millisecond, a controller takes that for a short freeze of its own, and adds it to the age of every earlier reading. Drift brings such slips without end, and only four are kept.
To make room, one slip was counted with the next, by the least product of its size and the time between them. That protects readings that are minutes old as much as fresh ones. So the newest slip, which every fresh reading pays, took in ever more of the others.

## The fix

A merge now costs the share by which it overstates an age, and nothing for readings that are over 3 s old. Every choice is safe, since a merge only makes a slip count for longer.
Old readings would then pay every slip since the boot, so a leaky bucket gives a second bound: its backlog, and 4 ms for each second of the reading's age. The lesser bound counts.

| A slip of 1 ms comes every | 500 ms | 1,700 ms |
|---|---|---|
| The most that a reading of 500 ms paid in 30 minutes, as it was | 3,047 ms | 505 ms |
| In a day, with merges by share that were free only after 60 s, and no bucket | 83 ms | 8 ms |
| In a day, now | under 13 ms | under 13 ms |

Six kept slips, or other weights, did not bring the second row under 11 ms, and left readings of 5 s paying 50 to 250.

With the fix, the same simulated `junctions` has a median of 102 ms and a p99 of 121 after 240 s. No run of 30 minutes on real processes has been made.
