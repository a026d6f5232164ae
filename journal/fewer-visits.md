# Fewer visits to peers

## The problem

At three sites, the median machine sent 1,750 packets a second, and the tunnel and the kernel took 18% of its core. The aim was 700, with the busiest machine near the median and no older values.
A rented machine [pays for each *visit*](prices-on-rented-machines.md) to a peer, and little for further datagrams of that visit. So we counted both.

**The median host of `junctions` now makes 492 visits a second for 769, and sends 764 datagrams for 1,000. The aim of 700 is missed, and the busiest host is no better.** Other kinds pay with 10 to 20 ms of age and reaction.

## Method

Unless a row says otherwise, it is one run of `small-machines`' `deployment` for 2 or 3 s, with seed 1, 640 controllers, 63 quiet one-core hosts and the real media. Commit `b752eb5f` has the counters, and the variants as switches.
A simulated client follows every stream, so recorders echo at each step, and a median host sends about 100 kB a second more than without one. The simulated recorder has a free timer, of 4 ms in the first count and of 8 ms in the variants.
Link cells have since become 45% longer.

## What started each frame

These are a second of the mean host of `junctions`, before any change. The median host had 7 busy next hops, and the busiest 20.

| Kind | Frames that it started | Cells | kB |
|---|---|---|---|
| Rows and their acknowledgements | 328 | 1,871 | 128 |
| Proofs | 292 | 615 | 29 |
| Entries, which carry the beat | 152 | 1,306 | 355 |
| Receipts | 115 | 1,031 | 73 |
| Echoes | 47 | 335 | 171 |
| Between a controller's two instances | 18 | 24 | 1 |
| The medium's own acknowledgements and probes | 22 | | |

- **The medium sent 1,000 datagrams, and not 1,750.** Real machines later showed 1,113 for the release. The benchmark's figure also has TCP and the tunnel's own packets.
- **Frames with only an acknowledgement or an echo hardly exist.** We had expected to gain most there.
- **Zones were already as good as they can be.** Each host has two hops for logs, and those had 550 of its datagrams. Neighbours are at one site and a zone spans three, so they cannot share a hop.
- **A host below its budget had nearly free datagrams.** So it got periods of 2 to 6 ms, and each of its flows to a hub took another relay.

## What each change gains

Each row adds to the one above, but for those in brackets. Ages and reactions are the median and the p99, in ms.

| `junctions` | Visits: median, most | Datagrams: median, most | Age | Reaction |
|---|---|---|---|---|
| Before, with a recorder's step of 4 ms | | 1,000, 2,302 | 225, 260 | 133, 170 |
| The same rules, with the real step of 5 ms and the [cycle](#one-cycle) | 769, 1,316 | 971, 2,332 | 242, 280 | 153, 186 |
| (Periods of at least 10 ms on small hosts, no prompt rows to a core, and a step of 8 ms) | 492, 1,006 | 766, 2,357 | | 148, 197 |
| Those, and receipts that leave at once | 558, 1,060 | 814, 2,302 | 228, 253 | 135, 166 |
| **And a least price for a datagram on a route** | **492**, 1,064 | **764**, 2,184 | 222, 259 | 130, 164 |
| (That price for periods too) | 466, 1,065 | 726, 2,160 | 221, 258 | 131, 163 |
| (A like price, with further datagrams at a fifth of a visit and a lower target) | 440, 1,226 | 705, 2,417 | 226, 262 | 132, 171 |

The first two rows show how much one plan's ages vary. A receipt that leaves at once takes the entries along, so a hop for logs is visited once for each step of the recorder. That costs 66 visits, and gives back 13 ms of reaction.

| Before, and after | Datagrams: median | Visits after | Age | Reaction |
|---|---|---|---|---|
| `line` | 845, 696 | 465 | 118, 146 and 129, 161 | 53, 89 and 63, 101 |
| `stations`, with the price for periods too | 1,032, 811 | 592 | 246, 280 and 261, 293 | 146, 192 and 156, 197 |
| `country` of 700 at 0.1% loss, without the least price | 1,512, 1,456 | 444 | 217, 352 and 239, 373 | 127, 228 and 146, 250 |
| `junctions` for 6 s on recorded stalls, with the price for periods too | 1,080, 804 | 494 | 447, 622 and 438, 670 | 219, 405 and 218, 405 |

Some of the added time is the recorder's longer step. The last row made 46.0 and 45.2 Hz. Replayed stalls do not shrink with the load, so it can show only the cost.
In the country, logs started 1,110 frames a second on the mean host and now start 496. A small host also repeats no cell any longer, since with its new room any loss would have doubled its frames.

## On real machines

These are runs of `junctions` on 63 rented machines, in turn with the release. The new build has all of this page, and cheaper controllers, drivers and recorders too.

| Seed, build | UDP datagrams a second: median, most | All packets, median | Busy, median % | Hz | Age p50 | Reaction through a shared stage, p50 |
|---|---|---|---|---|---|---|
| 1, new | 776, 3,081 | 1,163 | 40 | 48.3 | 277 | 153 |
| 1, release | 1,109, 3,314 | 1,656 | 55 | 47.5 | 341 | 168 |
| 2, new | 756, 2,924 | 1,162 | 42 | 48.9 | 289 | 151 |
| 2, release | 1,088, 2,422 | 1,663 | 57 | 48.2 | 351 | 171 |

So the simulator had the median right. In an earlier run, before the least price, **the worst host sent 4,109 for the release's 2,146**. That run had 42 takeovers, and we did not trace the cause.
In the simulator, the standby of a hub's host sends and receives 4,730 after a takeover.

## One cycle

A busy medium now reads its socket only at its refresh, and then wakes its recorder. A link takes a turn only when it has something due. The sleep through refreshes is gone, which helped only hosts with up to three controllers and no recorder.

These are single runs of real processes on four shared cores, which compare builds that differ in other parts too.

| Before, and after | Wake-ups of a medium a second | Datagrams a second | The medium's us a controller-tick | Reaction through a shared stage |
|---|---|---|---|---|
| 120 controllers on four hosts of one machine | 1,878 and 505 | 7,264 and 7,612 | 102 and 61 | 35, 64 and 38, 67 |
| 30 controllers on six small hosts | | 4,254 and 3,432 | 500 and 307 | |

On the rented machines it took 108 and 110 us for 112, since a medium there looked only every 2 ms already. A medium makes about 4,500 system calls a second in both builds, nearly all for datagrams. Its profile has no function of ours over 4%.
**The aims for one machine, 25 us and 38,000 packets, were not measured at full size, and are probably missed.**

## What we left out

| Option | Why |
|---|---|
| A cycle of 4 ms | Argued. It saves 250 wake-ups of 15 us, and adds about 12 ms to an age. Periods buy five times as much with that time. |
| Periods of 4 ms on large hosts | On 16 hosts with cheap datagrams, they saved a tenth of the datagrams and added 4 ms of reaction. |
| Long datagrams between loopback addresses | Only a benchmark would gain. |
| A slower third recorder | Argued. In a zone of three, one host's third recorder is another's second, so no hop gets slower. In the country it would save about 50 of 444 visits. |
| Standbys in their home's zone | Argued. A takeover would add no hop for logs, but [a dead pair](dead-pairs.md) would take its zone's quorum with it. |

## What went wrong

The least price alone put a hub 1 to 19% over its budget in a test. We had meanwhile let the plan count a waiting row and its proof as one write, but the counts show that both start frames. The plan counts two again.
Whether a hub meets its budget still changes with small changes of the prices, since the router tolerates 30% more once it finds a budget out of reach.

## What stands in the way

- **The busiest hosts have cores and hubs.** One sends its rows to eleven hosts at each tick, and 700 kB a second to each other recorder. It also gets a recorder and standbys like any host, since those are placed before the shadows.
- **An entry is sent at every trigger until its controller has seen the receipt**, which is three or four times in the country. That is 1.3 MB a second from the mean host there, and why its datagrams hardly fell.
