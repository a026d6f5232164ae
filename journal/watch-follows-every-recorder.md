# A watch follows all three recorders

## Problem

Killing or pausing one recorder must leave no gap over 100 ms in what a client sees. The log itself loses no time, since
any two recorders commit. But a client that reads from the lost one has to notice first, and a paused process closes no
connection.

## Options

1. **Follow one, and move on** when its connection breaks or it misses about three 15 ms heartbeats (50 ms). Built in
   `45c9f35`, removed in `16321e8`.
2. **Follow all three**, and deliver each tick from whichever is first. Recorders serve only committed values, so the
   answers can be joined by tick index.

Both watched `occupied_17` side by side, on a 100-controller `line` with random inputs, while each recorder in turn was
paused for 0.6 s or killed, nine times each. A second client of each design followed all 402 streams, to measure CPU.
The machine was loaded (load average 30 on 32 cores).

| Longest gap in each trial, median / worst | Follow one | Follow all |
|---|---|---|
| no fault | 29 / 34 ms | 27 / 37 ms |
| a recorder paused | 66 / 115 ms | 27 / 37 ms |
| a recorder killed | 31 / 85 ms | 27 / 28 ms |
| client CPU for every stream, in 35 s | 1.5 s | 3.0 s |

## Choice

Follow all. A fault cannot be seen in its gaps at all, and it has no time-out to tune for a slow network. Following one
missed the target in three of nine pauses. It also has a hole that this trial did not exercise: a recorder that is cut
off from the controllers still sends heartbeats, and to its client that looks like a stalled model. The price is three
times the traffic and twice the client's CPU.

On paper, 50 ms of silence and a 20 ms tick fit within 100 ms. The measured worst case does not.

## Where a watch ends

The first version ended at the lengths that the running recorders reported after `stop`. A test that compared it with a
later `export` found every stream one tick short. Recovery adopts the best log on disk, which can hold entries that no
running recorder had served. So a local watch now waits for the run to exit, and reads the rest from the disks, unless
every stream has reached the tick limit. A client on another machine cannot do that: it ends with what was saved when the
run stopped, and may find one more tick after a resume.

## Reading a stopped run

Only one process can hold a zone's disks. Holding them for a whole command would deadlock `cmp <(export) <(export)`,
and two readers that each took one zone first. Opening them for every page costs 0.1 to 0.2 s each time at 640
controllers. So a reader keeps them while it is busy, and drops them after half a second of idleness.

## Long histories

`junctions` at 640 controllers (2,207 streams), one run each, on the same loaded machine:

| | Running, 231 ticks | Running, 1,795 | Stopped, 220 | Stopped, 2,200 |
|---|---|---|---|---|
| `export` | 0.03 s | 0.14 s | 0.25 s | 0.56 s |
| `verify` | 0.38 s | 1.40 s | 0.49 s | 2.36 s |
| `watch --json` | 0.08 s | 0.51 s | 0.25 s | 1.03 s |

`verify` takes about as long as `reference` alone on the same ticks (2.07 s), and the reference stays plain on purpose.
`watch` spent much of its time in `write!`. Joining each line from pieces took the last figure from 0.87 to 0.64 s
(medians of three, alternated). Peak memory was under 50 MB against a running cluster, and up to 390 MB on the stopped
one, where the reader opens all nine recorders' stores.
