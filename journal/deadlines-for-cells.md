# Deadlines for cells

## The problem

A datagram costs a small virtual machine about 120 us at each end, whatever its size, and every written cell started a frame at the next refresh.
A sensor's rows went in one datagram and their proof in another, although no reader can use the rows without it. The sweep, which carries each cell again in rotation, started a frame and a receipt for each cell of an idle link.

## What was tried

Each link now has a deadline, which is the earliest of its queued cells. A frame takes all of them along. These are datagrams a second, sent and received, on the median host, in
`small-machines`' `deployment junctions HOSTS --controllers 180 --quiet --seconds 5`, with seed 1. The rate did not change in any row.

| May wait | 18 one-core hosts at three sites | Reaction there, p50 and p99 in ms | 6 hosts with cheap datagrams |
|---|---|---|---|
| Nothing | 1,785 | 111, 162 | 4,778 |
| Swept cells for 1 s, and cells between a controller's two instances for 9 ms | 1,721 | 110, 161 | 4,630 |
| Those, and rows without their proof for 19 ms | 1,644 | 109, 163 | 4,630 |
| **Swept cells and rows without their proof** | **1,659** | 109, 161 | **4,655** |

So the sweep's wait saves about 3%, and the wait for a proof 4.5% at three sites. Where datagrams are cheap the planner makes those rows prompt, and they do not wait.

| Left out | Why |
|---|---|
| Cells between two instances | They save under 1%, and carry reports whose lease of 100 ms a country's round trip nearly uses up. |
| Prompt rows without their proof | Argued. The same cell has the committed rows that a cycle waits for. |
| Entries for 4 ms | An earlier simulation saved 5% on one machine and nothing at three sites, for 2 ms of reaction. An entry also carries the beat, so the time-out would have to grow. |
| Ordinary rows for 10 ms | That simulation fell to 43.7 Hz. |

The sweep now takes 9 s, so that a damaged port still heals within 10.

## What it brought to light

With fewer frames of the sweep, seed 35 of `a_longer_route_with_jitter_is_not_taken_for_a_queue` failed. With 40 ms of jitter, a chance rise ended a link's [trial](bugs/k159-longer-route-is-no-queue.md)
in 4 of 400 seeds, and the link then paused for half a minute. The growth must now show in three round trips in a row, and no trial of the 400 fails. A real queue's trial lasts two round trips longer. In 3 of the 400 a trial still begins only after 5 to 8 s.
