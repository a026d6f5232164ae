# Where a lamp's age goes

## The problem

At three sites the median lamp of `junctions` reached 276 ms in each second, and that of a quarter of the country 293. Both held about 48.5 Hz, and thousands of lamps fell each minute.
We suspected the dating, and queues that stay in the reserve. [The earlier split](ages-at-three-sites.md) had one column for the whole path, which could not tell.

**A lamp reaches its calm age plus the longest delay of any host that leads.** The calm age is about twice the limit, and the levers that we tried take 29 ms off it on quiet machines. They do not end the falls, since hosts are late by 200 to 490 ms.
[Steps 1, 2 and 5](draining.md) have since been built.

## What real machines show

These are the drivers' records of each second, beside the bare probes, in four runs of `junctions` on 63 machines.

- One host's datagrams were 133, 189 and 148 ms late in three seconds. The median lamp then reached 387, 482 and 405 ms, from about 265. Another host was 361 ms late after its leads had left, and no age moved.
- **About 650 of one run's 806 falls were a single event of our own making.** A recorder took its core for a second, at real-time priority. [Its channels could spin](spinning-channels.md).
- After a host has been late by over 200 ms, all lamps stay at the limit for one to two seconds, while their gaps are only 40 to 80 ms. A planned age of 335 ms and a full reserve of 160 come to 495, which would explain that.
- **A lamp at the limit flickers.** One fell five times in 90 ms. So the 12,253 falls of one run were four events, for 640 lamps.

## The budget

A tracer (`999ddd07`) notes when every buffer of [the simulator](small-machine-simulator.md) first has each row. From a lamp's greatest age in a second, it follows the last row that each stage needed, back to a latch. The parts add up to the age, but for rounding.
*Typical* is the mean from the 40th to the 60th percentile, and *worst* that of the highest 1%. Each column is a single run of 2 to 7 s on `aaa7de20`, with 640 controllers or 1,250. *Stalls* are those of 63 rented machines under the lean load.

| Part, in ms | `junctions`, calm, typical | Calm, worst | Stalls, worst | `stations`, calm, typical | Country, calm, typical | Stalls, worst | The limit at three sites |
|---|---|---|---|---|---|---|---|
| The scan, until its latch | 11 | 15 | 13 | 16 | 13 | 12 | 10 |
| The lamp's own `pre`, and holding for a tick | 40 | 40 | 40 | 40 | 40 | 40 | 40 |
| Its sensors' lead over the sensor that it waits for | 30 | 36 | 26 | 48 | 36 | 32 | 10 |
| That sensor's commit, proof and first hop | **62** | 63 | **167** | 42 | 81 for two hops | **177** for two | 27 |
| From the gatherer to the core | 16 | 18 | 22 | 20 | | | 0 |
| From core to core | 8 | 9 | 9 | 13 | | | 0 |
| From the core to the gatherer | 17 | 25 | 29 | 16 | | | 0 |
| From there to the lamp's controller | 13 | 15 | 15 | 14 | | | 15 |
| A stage has its rows, and waits for its pace or cadence | 17 | 22 | 6 | 11 | 11 | 9 | 0 |
| The ticks that `pre`s on that path give back | -33 | -31 | -28 | -13 | -18 | -21 | -20 |
| The lamp's own commit | 22 | 27 | 55 | 22 | 34 | **85** | 12 |
| Overstated by echoes, rounding and slips | 20 | 34 | 22 | 27 | 31 | 53 | 12 |
| Overstated since a row shares one time | 13 | 8 | 15 | 3 | 6 | 6 | 0 |
| **The age** | **235** | **281** | **390** | **258** | **234** | **394** | **106** |

The tracer does not split a hop. Half a trigger, 10 ms, is most of each hop but the first. Shadows themselves take no time, since they fire at the trigger that brings their rows.

**The limit** is argued. It has one core between sensor and lamp, 5 ms of flight and half a trigger for each hop, and a round trip with an fsync for each commit. Timers may not be aligned, so sensors are half a tick apart.
An echo loses the flight of its way back, which no unsynchronised clock can avoid. The same sum gives 126 ms for a region that is 7.5 ms from its data centre, and 226 for the north, at 20.

What we had not expected:

- **Two controllers set the age of all 640.** The awaited sensor was on one of two hubs in 87% of the typical values. Their hosts are short of datagrams, so the plan lets those rows wait for up to 21 ms. Those rows take 52 and 79 ms to a gatherer in the same site.
- A stall enters almost wholly at the sensor's commit and first hop. Every host has sensors, so each can stop the railway.
- The stated age is only 33 ms above the true one. But **after a takeover, links overstate the oldest ages by 82 to 88 ms**, in place of 17. We suspect the roll calls' doubt, and have not traced that.
- In calm running the reserve is empty. After one host had received nothing for 250 ms, the median lamp reached 455 ms, stayed near 400, and was calm again after 1.5 s.

**The `pre` must count.** It costs 20 ms, and a neighbour's occupied track reaches an aspect only through it.

## What each lever gains by itself

A cell has the rate in Hz, the age's median and p99, and any falls. Each is a single run, in which every value equalled the reference and no age was understated.
The small railway is `junctions` with 210 controllers on 21 hosts, for 14 s of the stalls under the release's load. In seed 2, a host gave up its leads within the measured time in each run but the first, so small differences mean nothing there.

| Lever | `junctions`, calm | Small, seed 1 | Small, seed 2 | Verdict |
|---|---|---|---|---|
| None | 49.0, 235, 271 | 49.4, 251, 315 | 49.1, 300, 461, 5 | |
| A. No period over 10 ms on a hop with logs or with a core's rows | 49.0, **221, 250** | | | The busiest host has 4,123 datagrams a second, for 3,657. |
| B. Each hop gives 4 ms back to `youngest`, of what its echo took | 49.0, **218, 251** | 49.3, 241, 317 | 48.6, 299, 458, 3 | It may cost rate, and leaves the p99 under stalls. |
| C. A lead of 80 ms needs 4 latches, for 16 | 49.0, 235, 271 | 49.4, 243, 317 | 49.0, 304, 463, 4 | Ages are calm a quarter of a second sooner after a jam. The peak is no lower. |
| A, B and C | 49.0, **206, 234** | | | |
| `--reserve 4` | | 49.4, 251, 317 | 48.8, 292, 426, 1 | See below. |
| `--ride 0` | | 49.5, 246, 316 | | The peak of a jam is 19 ms lower. |
| A queue of four rows drains twelve times as fast | | 49.1, 254, 323 | | Rejected. Ages after a jam settle 20 ms higher. |
| No cadence | | 49.4, 248, 318 | | Rejected. The longest gap is 168 ms, for 120. |
| The gate at hubs too | 49.3, 236, 269 | | | Rejected. We had expected 10 ms. |

At the full size, for 7 s of stalls or 2 s of the calm country:

| Lever | `junctions`, lean stalls | `junctions`, the release's stalls | The country, calm |
|---|---|---|---|
| None | 49.0, 246, 376 | 44.1, 360, 717, 6,271 | 48.5, 238, 342 |
| A | 48.9, 244, 399 | 43.1, 368, 708, 5,050 | the same plan |
| B | | | 49.0, 221, 336 |
| `--reserve 4` | | 44.1, 372, 678, **2,352** | |

**A's gain is gone under stalls.** B has not run there at this size. Calm `line` has 124 and 158 ms.

**A smaller reserve cannot lower the peak of one stall.** It bounds the age while a railway is held under its rate. On a bad rental, two seeds of `junctions` each had about 35,000 falls with 8 rows, 25,000 and 20,000 with 4, and 21,000 and 17,000 with 2.
All six ran at 44.6 to 45.9 Hz. In a simulated jam, 4 rows gave a longest gap of 412 ms, for 306. So 4 rows gave fewer falls than 8 at the same rate in every run of the full size. A good rental has not been tried.

## Build order

Steps 1 to 3 are for falls, and the rest for the calm age. Gains without a letter are argued from the budget. Paths are under `crates/`.

| Step | Expected | Files |
|---|---|---|
| 0. Take the tracer without its trial constants, in place of `Breakdown` | | `testing/sim/src/traced.rs`, `testing/small-machines/src/{budget,figures}.rs` |
| 1. A fallen lamp lights again only with a value that has a fifth of the limit left | One fall for an event, for about five. Lamps are dark a little longer, so report that time too. | `core/protocol/src/field/lamp.rs`, `testing/benchmark` |
| 2. Size the reserve so that the planned age with full windows stays a gap under the limit, and add C | A slow railway stays lit. Compare with 8 rows on a good rental first. | `plan/planner/src/windows/reserve.rs`, `core/protocol/src/engine/level.rs` |
| 3. Leads leave a host that is late by 150 ms at once, and a takeover dates its rows better | The only lever that bounds a stall. The dating is worth 65 ms to the lamps that fall first. | `tools/control/src/leads/`, `core/protocol/src/age/{peer,bridge}.rs` |
| 4. Take traffic off the hubs' hosts, so that they can afford A | 14 ms. A alone only adds datagrams where there are most. | `plan/planner/src/routing/periods.rs`, `topology/` |
| 5. B, with each link's own least delay in place of 4 ms | 17 ms. An echo always loses 2 ms. More than it lost would have sensors skip past each other. | `core/protocol/src/link/ages.rs` |
| 6. The core answers each home in one cell that the medium hands out | 14 ms [without the gatherer](gatherers.md), and 4 of dating | `plan/planner/src/shadows/gatherers.rs`, `host/node/src/medium/` |
| 7. A concentrator keeps a time for each member, and times have eighths of a millisecond | Up to 13 ms, and about 10 | `core/protocol/src/{link/ages,engine/stage,age/echo}.rs` |

Steps 4 to 7 would leave `junctions` at about 165 ms, so that it outlasts a delay of 335 ms in place of 265. The country has no gatherers. Its worst lamps pay for far commits and two long hops, so try its zones and the places of its interlockings.
Masking a late host altogether needs leaderless latching, which an earlier simulation put at four times the datagrams.
