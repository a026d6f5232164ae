# Proofs beside the readers, and the country's zones

## The problem

`plan` expected lamps of 368 ms in a quarter of the country and 410 in the whole, for a target of 330. Its servers sent up to 10,900 packets a second, and one recorder wrote 345 GB a day.

There is little to place. Only the three data centres may hold recorders, so every zone has one in each, and the deployment file names the hosts of the interlockings and of all standbys. We left that file alone, since it is the benchmark's load.

But a northern sensor crossed its 20 ms three times before its interlocking could use it: the entry to the recorders, the receipts back, and the proof to the data centre again. Once is the limit.

**The planned age is now 328 ms in the quarter and 352 in the whole, so the whole misses its target.**

## The design

A recorder's medium sends a copy of each signature straight to the medium of the writer's readers, and to their standby's. The gate there makes the proof (`b458c3cd`). The reader checks it as before, so nothing new is trusted.
[An earlier page](gate.md#designs) had rejected this for its cells and datagrams. But a copy is only a slot on a link, and a few servers share the visits of a whole zone.

All figures are simulated, in single runs on quiet machines.

| | Planned age | Age: median, p99 |
|---|---|---|
| 21 controllers, 19 ms from the centres, without copies | 463 | 300, 389 |
| With copies | 443 | 258, 337 |
| The same with the interlocking's centre cut off | | 249, 337 |
| A quarter, before | 368 | |
| Copies wherever they save 5 ms of the network | 309 | 230, 320 |
| **Only where they save 15, and the furthest recorder at 20 ms** | 328 | 238, 322 |

With copies for all regions, the largest interlocking's host would get about a third more visits. The near regions have age to spare, so they go without.

## Zones and visits

These landed together, and were not timed apart.

| Change | Why |
|---|---|
| A zone ends at 2.5 MB of entries a second | All interlockings had shared the first zone. The whole country has 34 zones for 29. The busiest recorder of a rented run then wrote 115 GB a day. |
| Hosts without recorders fill zones in the file's order | Zones had mixed all regions, so each recorder would have sent copies to every interlocking. |
| A hub counts as all of its host's room for recorders, and loses a tie | Every lamp waits for an interlocking's medium, which is one thread. One had a recorder for twelve hosts too. |
| A small host visits its furthest recorder once a tick | The median host makes 381 visits a second, for 442. A commit takes about 5 ms longer while a nearer recorder is late. |
| Cells of logs are not repeated under loss | Two recorders stand in for a third. With repeats, the copies' hops had twice the visits. |

**The servers are no less busy.** The busiest sent 9,200 datagrams a second, for 8,100, before the rule about ties. An interlocking's own log is 2,700 of those.

A recorder on the interlocking's own host would share the hop for rows, and save a lineside host a quarter of its visits. We did not build that, since it doubles the load of the one thread that all wait for.

## Under stalls

These are single simulated runs of the quarter, for 4 s of the recorded lean stalls at 0.1% loss. The later build also has [entries sent once](entries-sent-once.md), and new rules for moving leads and for the reserve.

| Seed | Before: Hz, age median and p99, falls | After |
|---|---|---|
| 1 | 48.2, 286, 398, 0 | 47.5, 272, 473, 7 |
| 2 | 49.0, 254, 372, 0 | 49.0, 241, 323, 0 |
| 3 | did not finish | 47.2, 272, 460, 33 |

**The median is 14 ms lower, but seed 1 is worse in rate and p99, and we do not know why.** Two leaders were deposed there, and none before. That happened with whole entries too.
The copies and the slower third recorder have since been [switched off by themselves](stolen-time.md#simulated), and neither deposed a leader.

On 400 rented machines, with all these changes, the median machine sent 780 packets a second for 1,368, and the busiest 10,570 for 10,930. The seeds and rentals differed.

## What went wrong

The list of copies was first a field in the middle of a stored share, which made every release's share unreadable for 40 minutes. We had run the tests of the medium and the planner, and not those of upgrades. It is now the last field (`22c0eb25`).

## What stands in the way

The furthest lamp still pays 20 ms each way, a round trip for its own commit, and about 50 ms of dating, since an echo loses its way back on both hops.
