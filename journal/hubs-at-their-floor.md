# The hubs' hosts, and one machine's packets

## The question

At three sites, the busiest hosts of `junctions` send over twice the median's datagrams, and two hubs set the age of all lamps. Can placement, prices or periods unload those hosts, and give their hops short periods?

**No variant lowered the busiest host's visits without costing age, so none is in the product.** Commit `24fee6c3` has them as switches.

## What the busiest hosts do

They hold the five cores, and not the hubs. A core's host makes 50 visits a second to each of four other cores and about ten gatherers, 65 to each of the three hubs' hosts, and 200 to 300 for logs. That is one visit a tick for each peer, which is the floor of this design.

| Idea | Verdict |
|---|---|
| No recorder on a busy host | Argued. It would visit three recorders in place of two, and three other hosts would get a further peer. It saves the recorder's 6% of a core, and no visit. |
| No standbys there | Counted. They cost 12 visits a second. |
| Hubs on more hosts | Argued. Each is a further peer for every core. The hubs already fill the fewest hosts. |

## Prices and periods

Each row is one simulated run of 2 s on quiet machines, with 640 controllers. Ages move by about 10 ms with the plan alone. *Cheap* counts a further datagram of a visit as 0.3 of one. *Shared* prices periods on idle small hosts too, and lets all their slow flows take relays.

| Recorder's step, seed | Variant | Visits a second: median, most | Age: median, p99 |
|---|---|---|---|
| 4 ms, 1 | None | 528, 1,134 | 227, 257 |
| | Cheap | 495, 1,225 | 219, 245 |
| | Cheap, with three quarters of the budget | 502, 1,245 | 213, 242 |
| | Cheap and shared | 504, 1,146 | 221, 257 |
| | Those three, and no urgent period over 10 ms | 499, 1,320 | 219, 249 |
| 8 ms, 1 | None | 498, 1,060 | 223, 253 |
| | Shared | 478, 1,057 | 224, 255 |
| | Cheap and shared, with three quarters of the budget | 436, 1,225 | 226, 264 |
| | The same, and entries leave at each step of the host's recorder | 440, 1,232 | 226, 258 |
| | Half price, shared, and a penalty from half the budget on | 438, 1,223 | 230, 254 |
| 8 ms, 2 | None | 490, 1,359 | 231, 255 |
| | Shared | 495, 1,343 | 235, 267 |
| | Half price, shared, and that penalty | 484, 1,134 | 260, 299 |

- Where the median fell by an eighth, the trials had chosen fewer and larger cores, and the busiest host rose by a sixth.
- We had expected 14 ms from short periods. They gave less than the noise, and more visits on the busiest host.
- We built the turn at a recorder's step because log hops had 160 visits a second. That came from the simulator's step of 4 ms. With the real 8 ms, there was nothing to gain.

## One machine

The simulator gives 49,000 datagrams in 37,000 visits for 16 hosts with cheap datagrams, where real processes sent 53,000. The hubs' host visits each of the 15 others about 400 times a second, and is visited as often, which is 11,500 visits.
Most of the rest are logs, whose hops have entries at nearly every refresh. Only longer periods would save those, and [4 ms saved a tenth for 4 ms of reaction](fewer-visits.md#what-we-left-out), which is already worse than the release's.
**The target of 38,000 is missed, and the medium's own CPU time is unchanged.**

## Planning time

Routing is a tenth of planning at three sites, and the trials' windows and simulations are half. Each candidate now gets a least penalty before it is routed, and the three most hopeful go first (`721c1168`).
On three busy cores, in single runs of a development build, `junctions` took 3.6 s for 4.3, and `stations` 7.0 for 8.2. Both had the same rate, age and number of shadows as before. The target of 3 s is not shown.
