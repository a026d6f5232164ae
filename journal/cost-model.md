# One cost model, and plans that know the hosts

## Problem

Shadows were chosen by five fitted figures: a rate that was enough, a gain that was worthwhile, milliseconds for each link,
a count of links that was dense, and a charge for traffic over a network. Each came from one bad run. None knew a host, so
station grids that ran at 44 Hz on one machine ran at 22 on 64 small ones, with the busiest at 100% CPU. The budget, eight times
the mean work, was about 2 us of a 20 ms period.

## The model

`crates/plan/planner/src/cost.rs` prices a stage graph. The prices were derived from earlier measurements, not from new ones.
Those below are for one channel. [Two channels](two-channels-tested.md#prices) have since raised a controller's prices.

| Price | From |
|---|---|
| 2 ns an operation | [the interpreter's loop](cost-of-a-trigger.md) |
| 35 us a trigger, 18 for its log | `line` took 55 us a controller-tick, about 30 of them a bare timer's |
| 0.5 us a link and 0.15 a row | `clique` took 62 us more than `line`, with about 100 links a controller. The split is a guess. |
| 25 us a datagram, at each end | [Tunnelled hosts](hubs-and-hosts.md) suggest up to 87. One-core hosts that held `junctions` allow at most about 45. **This is the least certain price.** |
| a queue of `refresh x load^2 / (1 - load)` | It gives 3 ms at a load of 0.7 and 16 at 0.9. Datagrams had waited 3 to 15 ms above 0.7. |

The prediction takes each hop's delay, each host's queue and any overload from it. The choice is then the least of one penalty,
whose only exchange rate says that 1% of the rate is worth the model's own CPU time. Having no shadows is a candidate, on the
same hosts. Two figures remain that the model does not give: trials add 0.5 ms to a hop for late wakes, and a hub has three times its neighbours' links.

## The budget

The default is 5,000 operations. That alone cannot help a centre that hears 640 sections and answers each: its cycles go only if one
controller holds all the sections, some 55,000 operations. But its 640 links already cost it more than that. So a controller may take as
much as its own work *and links*. Shadows also run only the equations that reach another controller, which we did not time apart.

`scripts/bench` on an idle 32-core machine, 7 s a run, every value checked. One run each, but three of `junctions` in turn with the release:

| Kind | Predicted Hz | Measured Hz | Shadows | us a controller-tick |
|---|---|---|---|---|
| `junctions`, the release | 49.9 | 49.4 to 49.8 | 1,149 to 1,185 | 55 to 63 |
| `junctions`, `bd77a8a` | 49.9 | 49.5 to 49.6 | 703 to 723 | 60 to 64 |
| `centre`, 640 and 1,000 | 49.9, 49.9 | 49.7, 49.6 | 736, 1,159 | 57, 71 |
| `stations` | 49.9, 49.8 | 49.4, 49.2 | 2,881, 4,257 | 67, 84 |
| `irregular` | 49.4, 49.9 | 49.4, 49.3 | 3,575, 1,783 | 68, 71 |
| `emergency`, 640 | 49.9 | 49.5 | 1,898 | 57 |
| `circles`, 1,000 | 49.9 | 49.5 | 1,285 | 68 |

`bd77a8a` also carries ages and standbys, so its CPU is not the planner's alone.

## Halos over a slow network

**Predicted** Hz for 640 controllers on 64 one-core hosts, 10 ms apart. Each row adds to the one above.

| | `junctions` | `mesh` | `stations` | `irregular` |
|---|---|---|---|---|
| no shadows (a trial, with its margin) | 28 | 30 | 17 | 4 |
| halos fill the budget, fewest delays first (`e992655`) | 42.2 | 43.1 | 31.1 | 49.9 |
| fewest delays and hops first | 42.2 | 43.1 | 49.9 | 34.5 |
| a radius for each knot, homes read from their own core, fewer hubs to a host | 42.6 | 48.2 | 49.9 | 32.7 |
| **halos by round trip, cores shrink to fit, one hub to a small host** (`902f37c`) | 47.8 | 49.2 | 49.9 | 49.9 |

Fewest delays first copies a grid's whole same-tick cone, and never the neighbour behind the `pre` that closes the cycle. Counting hops too
cured that and broke circles, which need the opposite. No one order or core size suits a model that has both. The question that
does is local: which cycles through this core have too few delays for two slow hops? A circle then gets a large core and no halo, and a
grid a small core, in the same knot. It also leaves a junction's cycles to the junction, so sections stop copying it.

Gathering hubs had been right for hosts of 40 controllers. On hosts of ten it loaded one to 0.64 before any shadow, against 0.32 with a hub each.

In the simulator, with 10 ms on every hop, `junctions` ran at 49.5 Hz for 49.1 predicted, and `stations` at 49.7 for 49.9.
A controller that sends 100,000 reals a tick is predicted at 34.6 Hz, with its log's medium named, and real processes gave about 33. The
allowance for a logged row was set with that run in view, so this is no test of it.

## What went wrong

- **Cycles that wind through many cores.** The halo's rule assumes two hops. A stray link across a grid makes a cycle of 11 hops and 7 delays, and
  two of 29 seeds of `irregular` at 1,000 were predicted at 48.1 and 46.9 Hz. Halos for cycles with more delays took the first to 49.9. Spending
  spare budget on same-tick sources took the second to 48.5.
- **`stations` at 10,000 seemed to reach only 46.8 Hz**, whatever the shadows, so every round was tried. It was a slow start: each station adds to the next one's
  latency through a `pre`, which the prediction's head start left out. With that counted it is 49.9.
- **A shadow hid a wide row from the cost model.** Tethers were not counted as logged, and the planner found that out at once.

## What is left

- Nothing here has run on separate machines, and loss enters only as one refresh of margin.
- `clique` reaches about 40 Hz on those hosts. Its group of 200 is 500,000 operations.
- `centre` at 10,000 was predicted at 41.3 Hz.
- The search for bad models found none under 98% of its bound in 120 seeds, with shadows. It does not vary the disk.
  **Two of its three worst missed on real processes** (`79b32aa`, one run of 6 s each, every value right). Seed 96 held 49.9 Hz, but seed 21 ran at 33.7 for 49.7 predicted, and seed 50 at
  40.8 for 49.6. Both have four arrays of 2,000 reals, and in seed 21 each goes to 40 readers. Seed 21 was held by the burst between one machine's media, which the cost model
  takes to have no limit; [that is now raised](bulk-data.md#the-burst-within-a-host). Seed 50 later ran at 48.5, and its first miss is unexplained.
- At `79b32aa`, `clique` ran at 49.2 Hz and `circles` at 49.5. `emergency` at 1,000 ran once, at 46.4, while the machine waited 6 core-seconds for its host.
- A candidate's cost bounds its penalty, so large ones wait for the small and are often never simulated. Stopping a halo's search
  by what it has found, not by what it has visited, took `clique` from 20 s to 5 on a loaded machine. On an idle one, `plan` takes
  3.8 s for `clique`, and under 1.5 s for the other kinds above. At 50,000 blocks it takes 10 s for `junctions` and `ring`,
  14 for `centre`, and 38 for `stations` while that still tried every round. It now takes 24 s, and `irregular` over 30.
