# Sending each entry once

## The problem

A writer's cell shows every entry that its recorder has not receipted, and is written at each trigger. So an entry crossed the network twice at three sites, and three or four times in the country.
In a quarter of the country, entries were two thirds of all bytes, and the median host needed 1,370 datagrams a second for 440 visits.

**That host now sends 976 datagrams for 1,365. At three sites the gain is small, since most visits there had one datagram anyway.**

## Options

| Option | Verdict |
|---|---|
| The writer shows only new entries, and goes back when a receipt is overdue | Argued. A cell holds only its latest value, and a period of 20 ms or a late recorder skips some. Each skip would be a gap and a time-out, so a stall would last longer. |
| One cell for each trigger's entries, in a ring | Argued. It changes the log's rules, and a recorder would watch more cold cells. |
| The medium leaves out what the peer has acknowledged | Argued. A loss then costs nothing more, but the peer must keep old samples, and the furthest region would still send each entry twice. |
| **The medium leaves out what the cell's last sample ended with** | Chosen (`ee058607`). The log's rules are untouched, and a reader gets the same sealed bytes. |

The stretch that is left out is named by its hash, and not by a frame's number. So one check covers a lost frame, reordering, a restart and a damaged port.
A peer that lacks the stretch acknowledges the frame as missing, and the usual resending does the rest. While an acknowledgement shows any loss, cells go whole. So the saving ends by itself at about 1% of loss.

**The price:** a lost entry used to come again at the next trigger, and now takes a round trip more. The other two recorders commit meanwhile. That is why rows, which have only one way, still go whole.

## What it gains by itself

These are single runs of `small-machines`' `deployment`, for 4 s of the recorded lean stalls at 0.1% loss, with one plan. The country has 1,250 controllers.

| Entries | Datagrams a second: median host, busiest, all | Hz | Age: median, p99 |
|---|---|---|---|
| Whole | 1,365, 9,805, 175,700 | 47.8 | 272, 489 |
| Once | 976, 9,755, 140,000 | 47.5 | 272, 473 |

The busiest host has an interlocking, whose 19 kB a tick already went through the ring of cells once.

With the planner's new count of bytes too, quiet `junctions` at three sites went from 722 to 679 datagrams on the median host with seed 1, and from 682 to 610 with seed 2.
On real processes, a country of 21 controllers with 1% of its datagrams dropped made 49.8 Hz with every value right and no fall, also while a recorder's host was dead.

## What went wrong

We first marked such a sample in the lowest bit of its length. That made short samples a byte longer, and broke a test that writes frames by hand. The mark is now a bit above any cell's length.
