# Wide windows, and sensors that latch just in time

## Problem

Small hosts stand still for 25 to 40 ms every other second. A railway makes that up only if its windows have room. But drift puts every sensor as far ahead as its windows allow, so each row of room is 20 ms of age.
A short simulation hides this: `line` had a p99 of 195 ms when fresh, and 263 once a few controllers had been started late. The simulator now always starts some late.

Figures are [simulated](small-machine-simulator.md) at three sites, in single runs. `line` has 122 controllers and `junctions` 640.

## Which windows need the room

We gave every window two ticks of margin, and took one back from each kind in turn. These are predicted rates in Hz.

| One tick less on | `junctions` | `stations` |
|---|---|---|
| nothing | 50.0 | 50.0 |
| tethers | 47.6 | 45.2 |
| core to home | 47.7 | 50.0 |
| sensor to core | 50.0 | 47.8 |
| sensor to its own stage | 50.0 | 48.0 |
| core to core | 50.0 | 50.0 |

A home follows its core at once, so room there costs no age, and covers a whole stall. Sensors and other hops get three fifths of one.

**A scan is latched whole.** The schedule had given each sensor its own offset. A track circuit that other hosts need early was then held back by the narrow window of the speed beside it. The prediction said 50 Hz, and the
simulator 42.3 and 47.8 for two recipes. We first blamed a crowded host, but it was 42.5 with none. With one offset for a scan, the second recipe gave 48.5.

## Draining a sensor's lead

A sensor can tell from acknowledgements whether each consumer has a row that it has not used. If all have had one for a while, it skips a trigger and empties its bucket.

| Patience, in ticks | `line`: Hz, median and p99 in ms | `junctions`: Hz, p99 |
|---|---|---|
| never | 49.2, 206, 263 | 47.8, 363 |
| 60 | | 46.3, 384 |
| 10 or 12 | 49.6, 177, 222 | 45.0, 356 |
| 5 | 48.4, 177, 222 | |

The `junctions` column is from before the scan's offset was fixed. Afterwards a patience of 75 gave 49.0 Hz and a median of 264 ms, against 48.5 and 300 with none and narrower windows.

**We had argued that this could cost no rate, and it did.** A core waits for the latest of hundreds of sensors. If that varies by a tick, nearly every sensor seems early, and all fall back, again and again. The loss is then one tick for each
patience. So it is 75 ticks for one spare row, which bounds that loss at 1.3%, and 25 for two.

**Draining sensors that only their own controller reads** took `line` without shadows from 48.8 to 46.2 Hz, for 32 ms. Their lead is what lets a stage fire twice after a late neighbour. They are left alone.

**Narrow windows instead**, with half a tick of margin, gave `line` 247 ms.

## A second design

The first rule let each sensor decide alone, from the room in its consumers' windows. It had three faults, found by reading it against the plans of fresh seeds.

| Fault | Effect |
|---|---|
| A scan is latched whole, so one sensor's skip held back the others. | A sensor that is needed later than its neighbour always has rows to spare. Its whole scan then skipped one tick in 25, for good, and the railway with it. |
| A stage that no other controller waits for takes each row at once. | Its latest sensor never had a row to spare there, and never fell back. |
| A sensor with no export of its own was left alone. | That was every sensor of a country, where one stage carries them all, and those on a core's own controller. Their windows stayed full. |

Now a mirror says in three bits of its acknowledgement how many rows wait there, and whether anyone waits for its readers. A stage that only passes rows on adds its own consumers' count. Sensors that a stage or a scan joins decide together.
A flag in the program would have been simpler, but programs are stored.

These are single runs of `junctions` with five cores, on loaded machines with no standbys.

| Patience for one, two and three rows | Hz | Age median and p99, ms |
|---|---|---|
| 60, 20, 10 | 49.5 | 232, 287 |
| 20, 8, 4 | 49.3 | 225, 288 |
| 30, 12, 6, and a row with none to spare takes two off the count in place of all | 48.8 | 235, 348 |

We chose 40, 12 and 6. Every tick that a railway loses gives all other sensors a row of lead, so the rule must drain faster than real machines lose ticks, which is one to three a second.

The prediction now lets its sensors fall back once, early in its run. Before that it ranked `stations` with one core (372 ms) above four (389), where the simulator gave 380 and 319.
