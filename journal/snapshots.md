# Snapshots travel in the log

## Problem

A controller has no disk, so a restart must get its state from the recorders, in a few triggers. A
junction's state is tens of kilobytes, and a cell holds about one.

## Options

| Option | For | Against |
|---|---|---|
| Cells of their own, with a log entry that names the snapshot | Inputs and outputs never queue behind a piece. | Recorders must hold back a receipt until they have every piece, and catch-up, adoption and the model check all need a second kind of data. |
| Pieces as ordinary log entries, a few each trigger | The log stays a list of opaque entries. | Pieces share the entry cells with inputs and outputs. |

The starting design had the first. Only the second was built, to see whether its drawback was real.
It is not: the entry cells are sized for two triggers of pieces on top of the records, and records go
first. Simulated reaction times show no trend from a snapshot every 25 triggers to one every 200 (the
median is 35 to 38 ms).

Each entry carries the index of the newest whole snapshot, so the log's last entry tells a restart
where to read from. A store reclaims an old snapshot by emptying its entries.

## Once for each signal

A producer keeps one ring for a stage, and all its readers share it. A mirror's rows are not in the
snapshot at all: the producer keeps them until the reader's snapshot has committed.

## The interval against restart time

The expectation was a plain trade: a longer interval, a longer replay. The first figures agreed.
Simulated, `junctions` at 640 with no shadows, one kill of the busiest controller
(`cargo run --release -p sim --example railway -- junctions --no-shadows --seconds 5 --outage-ms 5 --snapshot-interval S`):

| Triggers between snapshots | 5 | 25 | 50 | 100 | 200 |
|---|---|---|---|---|---|
| Longest gap before `2f3ba5b`, ms | 124 | 124 | 280 | 584 | 580 |
| After | | 124 | 124 | 124 | 124 |

That reading was wrong. Replay is not paced, and all the rows had arrived in one cell. But a mirror
holds only about a window, and was filled once a trigger, so a junction replayed about four ticks a
trigger. Filling and firing in turn within one trigger made the gap independent of the interval.

The interval still counts when neighbours restart *together*. Their snapshots are at different ticks,
so the rows that one needs are gone from the other, and they replay round their cycles at the speed of
hops. On real processes (`junctions` at 640, no shadows, `844766d`, three rounds each):

| Triggers between snapshots | 10 | 50 | 200 |
|---|---|---|---|
| Gap on killing the busiest controller, ms | 128 to 159 | 127 to 141 | 220 to 510 |
| Cold start, s | 0.9 to 1.1 | 1.6 to 2.2 | 4.1 to 4.6 |
| Rate, Hz | 45.8 | 45.3 | 45.5 |

So the simulator's flat line was too kind, and the interval stayed at 50 for too long. Over 40 kills, 50
gave five gaps above 300 ms (the worst 403) and 20 gave none (191), at no cost in CPU that could be
measured. The default is now 20.
