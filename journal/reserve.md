# A reserve in the windows, and sensors that keep level by time

## Problem

At three real sites `junctions` made 37.1 Hz. Machines seldom stood still, but datagrams were up to 274 ms late, and narrow windows turned each delay into lost ticks for the whole railway. We also blamed the windows for ages that crept upwards, but that had [another cause](creeping-ages.md).

Wide windows alone fill with old rows. [Just in time](just-in-time.md) drains them, but it also drains the slack that the next delay needs. [Levellers](levellers.md) reached only the sensors of one core.

## The design

Each window and tether gets 8 more rows. Each row carries the time of the latest latch behind it, and a sensor that has long been ahead of that skips ticks. A stage with a standing queue has its sensors skip one.

Figures come from two simulators. *Real code* is [the small machines](small-machine-simulator.md) with [replayed stalls](replayed-stalls.md), in single runs in which every value equalled the reference.
*Times only* is a throwaway simulator of firing times on the same plans and stalls, with 640 controllers on 63 hosts and the mean of three seeds. In it, leads leave late hosts and takeovers make up their ticks.

## What each rule gains

Real code, with 210 controllers on 21 hosts, for 25 s of the stalls that were recorded under the release's load. A cell has the rate in Hz, the age's median and p99 in ms, and the falls. The lead that makes a sensor skip was still 30 ms.

| | `junctions` | `stations` | `line` |
|---|---|---|---|
| Narrow windows, with levellers | 47.8, 257, 541, 138 | 48.0, 339, 702, 245 | 48.9, 153, 318, 1 |
| The reserve alone | 49.7, 429, 553, 3,637 | 49.4, 626, 849, 3,691 | 49.2, 376, 496, 98 |
| With levelling | 49.4, 249, 407, 3 | 49.2, 409, 728, 3,243 | 49.2, 145, 334, 4 |
| With draining too | 49.2, 256, 408, 3 | 48.8, 369, 755, **1,427** | 49.2, 145, 296, 4 |

**`stations` had more falls than with narrow windows.** Its ages are near the limit anyway, and a stall that is longer than a bucket leaves a queue in the reserve.

At the full size of 640 controllers on 63 hosts, for 20 s, with the constants as chosen. The last two rows also have leads that leave late hosts, and takeovers that make up their ticks.

| | `junctions` | `stations` | `line` |
|---|---|---|---|
| `f04df5c6` | 44.4, 431, 641, 6,844 | 40.9, 501, 772, 19,717 | 47.8, 167, 379, 49 |
| `--reserve 0` | 47.9, 351, 575, 2,135 | 47.5, 365, 781, 3,187 | not run |
| The reserve, levelling and draining | 48.5, 307, 510, 273 | 48.2, 369, 770, 3,250 | 49.1, 145, 300, 2 |

On 63 real machines of a bad rental, `junctions` had a median age of about 350 ms for the 26 s in which it held 47 to 49 Hz, against a planned 344. In later seconds, fsyncs of up to 576 ms held it to 44 Hz or less.
Its true reaction then rose from about 190 ms to between 300 and 480, which is what a full reserve would do, and most lamps fell. It was back within two seconds at the full rate. **A railway that is held under its rate for seconds has older values with a reserve than without** (argued).

## The constants

Times only. A cell has the rate, the median age and the falls a minute. One seed in three has most of the falls of `junctions`, so differences under a factor of two mean little.

| | `junctions` | `stations` |
|---|---|---|
| Narrow windows | 47.0, 358, 6,500 | 45.3, 419, 13,300 |
| A sensor is judged by when it latched the stage's row | 49.0, 341, 5,700 | 48.4, 392, 31,300 |
| **It is judged by its present phase.** The rows below vary this one. | 49.0, 336, 5,200 | 48.4, 373, 14,700 |
| A lead of **22** ms, for 30 | 48.9, 332, 4,900 | 48.3, 362, 15,400 |
| A lead of 40 ms | 49.1, 343, 7,600 | 48.5, 380, 12,800 |
| A patience of 8 latches, for **16** | 48.9, 331, 4,600 | 48.2, 368, 9,000 |
| A patience of 32 | 49.1, 344, 6,300 | 48.6, 389, 20,000 |
| A `pre` adds 16 ms, for **19** | 49.2, 349, 7,700 | 48.8, 399, 21,000 |
| It adds 10 ms | 49.3, 356, 9,900 | 48.9, 422, 26,000 |
| A reserve of 5 rows, for **8** | 48.9, 333, 5,200 | 48.2, 368, 17,600 |
| No draining | 49.1, 338, 4,300 | 48.5, 375, 15,300 |
| Draining in proportion to the queue | 48.7, 334, 5,500 | 48.1, 367, 15,700 |
| The whole queue counts as lead, and drains at once | 48.4, 336, 5,900 | 47.9, 369, 14,300 |
| Just in time as well, for three rows and 50 ticks | 48.9, 331, 5,400 | 48.3, 366, 14,900 |
| The same, and for one row and 200 ticks | 48.7, 329, 4,900 | 48.2, 362, 14,500 |

Nearly every change moves along one line, on which 0.1 Hz buys about 5 ms. Only the present phase left that line. It also keeps a sensor from giving up, after an outage, the time for which it has already stood still.

- **22 ms** was chosen for reaction. With real code on quiet one-core hosts with no network delay, two seeds of `junctions` had a reaction p99 of 105 and 119 ms with narrow windows, 97 and 125 with 30 ms, and 86 and 112 with 22.
- **A late latch echoes** round a core's cycles and fades by 1 ms a tick, so even the latest sensor may skip after a stall that it has made up. We expected a quicker fade to be a plain gain. It wins rate, but the echo also drains queues.
- **Draining** gains nothing under steady stalls, where the next stall empties a queue. It stays because nothing else would empty one in calm running.
- **Just in time** stays for three rows and 100 ticks. It is the only rule that sees the queue before a slow cycle, or before a centre with no sensor, and it can cost 1% at most.

After every link had been cut for 0.7 s, the median age of a small `junctions` took 8 s to come within 25 ms of its calm figure. In `stations`, five lamps of 48 fell a second time while the reserve drained.

## Where a reserve does harm

We first gave one to every region. Real code, in calm running. A cell has the age's median and p99, and the reaction's.

| | Narrow | A reserve everywhere | But for sensors that only paced stages beside them read |
|---|---|---|---|
| `junctions` on three hosts of 32 cores with no delay | 92, 114; 35, 49 | 136, 155; 77, 106 | 110, 131; 48, 79 |
| `line` there | 86, 106; 31, 48 | 106, 132; 51, 84 | 104, 131; 45, 83 |
| `line` without shadows at three sites | 169, 196; 108, 127 | 232, 338; 171, 276 | 182, 234; 118, 167 |
| `junctions` on hosts of 8 cores at three sites | 138, 165; 64, 95 | not run | 134, 160; 68, 96 |
| `line` there | 128, 159; 57, 91 | not run | 99, 126; 42, 74 |

A cycle with no slack loses a tick now and then, while its sensors lose none and see nobody late. Narrow windows drag them along. So the planner leaves large, near hosts and slow regions as they were, and those reads narrow.
It also leaves a region in which some sensor would never hear of another, such as `reconvergent`. **One controller with a lamp and no sensor is enough to keep its region narrow.** Sending the latest latch back in acknowledgements might lift that, and was not built.

Levellers changed nothing on the large hosts that stay narrow, in the two kinds that we ran, so they are gone.

## The plan

A sensor names the stages that it follows, since ticks of two regions say nothing of each other. That is a new variant in the stored program, so earlier programs decode as they are.
The planner still chooses shadows with narrow windows. The prediction only stops such sensors from falling back. On loaded machines, the p99 of five kinds was 0.90 to 1.05 of the planned age. On milder ones it is now about 0.8, since the plan still allows for a stall of 35 ms.
Starting the predicted stages earlier, as draining would, changed no figure.

## Unfinished

- `stations` stays under 48.5 Hz on the recorded stalls, and the reserve ends none of its falls. [The real runs](stalls-at-three-sites.md) miss that rate too. A smaller reserve has not been tried on real machines.
- Reaction has been compared only in the simulator, on up to 130 controllers in calm running. Its p99 was up to 13 ms worse for a small `junctions` while the lead was 30 ms, and that size was not run again.
- Making up a takeover's ticks has no figure of its own at full size.
