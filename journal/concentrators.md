# Hubs beside every core, and concentrators

## Problem

With [good zones](zones-by-geography.md), `junctions` at three sites still ran at 36 to 42 Hz. A cycle between a core and the hubs' core has two hops and two delays, so each hop has 20 ms, of which the network takes 5.
All figures are [simulated](small-machine-simulator.md), at 640 controllers and seed 1, in single runs of 4 to 6 s.

## Steps

Each row adds to those above it. The media's gate changed between some rows too.

| Step | Hz | Age p99, ms | Datagrams a second at the busiest host |
|---|---|---|---|
| Three racing copies of the hubs' core | 35.8 | 453 | 5,040 |
| **A copy of the hubs beside each of ten cores**, so that a hop has two delays | 40.2 | 706, with takeovers | 5,240 |
| **Concentrators**, and fewer relays | 46.5 | 338 | 4,870 |
| [Wider windows, and one offset for a scan](just-in-time.md) | 49.0 | 367 | 3,890 |
| A core copies the stages that only bring it other hosts' sensors | 49.2 | 357 | 3,970 |

**Bytes were the limit, and we had guessed datagrams.** A telegram of 7 bytes cost 35 to 40 a tick: its tick, count, digest and ages, two or three showings, and its acknowledgement. Between two cores that was 1,700 to 2,200 bytes.
As one wide row, of which only the changes are sent, it is 620 to 800, which is one datagram. A concentrator is an ordinary stage with no code, so neither the controller nor the plan's checker changed.

**Station grids** get cores that stop where few wires leave them. The largest station of seed 1 has about 330 sections on 33 hosts.

| Cores of `stations` | Hz | Age p99, ms | Datagrams |
|---|---|---|---|
| 5,000 operations, predicted only | 50 | 660 to 780 | 2,700 to 3,000 |
| 15,000 | 49.2 | 450 | 6,250 |
| the same, with copies of the stages that bring sensors, and slightly narrower windows | 49.0 | 397 | 6,410 |
| one for each station | 49.0 | 423 | 6,330 |

So the trials now price the predicted age, at 50 ms for 1% of rate, and price a small excess of datagrams lower than a large one.

## What failed

- **Copying the sensor stages of hubs too** pulled every spoke's sensor to every core: 6,400 datagrams, and 401 to 471 ms.
- **Repeaters for `clique`**, so that each row reaches a host once: 16 Hz with 12,600 datagrams. Its stages that read only sensors still hear every controller directly.
- **The old formula for ages** counted a whole window at each sensor and `pre`. It said 689 ms for a `line` that had 440 to 580, and would have punished every wider window. Ages now come from the prediction's simulation.

## What is left

A home's cell to its core takes 150 to 200 bytes a tick for two sensors and a tether, and the cost model puts a large core's datagrams a quarter too low. Gathering a host's sensors and tethers into one row
would cut that to about 25 bytes, for one more hop within the host. That is the next step for large stations.

## Result

Default settings at three sites, seed 1, one run of 6 s each, followed by a cut of one site.

| | Hz | Age p99, ms | Planned age | Datagrams at the busiest host | At the cut: gap in a stream, and at a lamp, ms | Lamps that then fell |
|---|---|---|---|---|---|---|
| `line` | 49.5 | 224 | 224 | 2,010 | 188, 296 | 0 |
| `junctions` | 48.3 | 351 | 375 | 3,540 | 296, 614 | 548 |
| `stations` | 48.7 | 473 | 413 | 7,770, after needless takeovers in which 10 lamps fell | 360, 638 | 640 |

The aims were 48.5 Hz, and 200, 380 and 450 ms. **`line` and `stations` miss the age, and `junctions` the rate.** For `junctions` the trials chose a plan within the budget, though a forced recipe above it ran at 49.2 Hz.
