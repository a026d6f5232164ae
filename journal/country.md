# A country: its roofline, and a plan for centres with satellites

## Problem

Railways move their interlockings into a few data centres. No generated railway had that shape, so `generate country` was written first, without
regard to the planner. The planner then refused a country of 320 controllers, since its lamps would get 545 ms old. At 1,250 controllers it predicted
48.1 Hz and 1,166 ms, and took 302 s of CPU.

All times below are single runs of an optimised debug build with four threads, on a machine with a load of 50 to 470. CPU times are more reliable than wall times.

## The roofline

These are for 5,000 controllers and seed 1: 25,344 blocks, 45,111 inputs, 28,838 streams and 12 interlockings, of which the largest has 722 neighbours.
The floors are argued. The last column is the plan's cost model, and is not measured.

| Resource | Floor | The plan |
|---|---|---|
| CPU for triggers | 5,000 x 50 Hz x 30 us for a bare timer: 7.5 cores | about 20 cores, with two channels and the log |
| CPU for logic | 1.7 million operations a tick at 4 ns, shadows included: 0.35 cores | the same; 228,000 operations on the largest interlocking |
| Datagrams sent in a second | One a tick each way from 340 lineside machines to an interlocking and three recorders: 136,000 | 725,000 |
| CPU for those, at 120 us at each end | 33 cores | 174 of the 197 busy cores |
| Datagrams at the largest interlocking's host | 50 peers, once a tick each way: 5,000 a second | 20,400, and it sends 10 MB a second |
| Log, one copy | 74,000 values a tick, at a byte each: 320 GB a day | 4.4 TB, most of it exported rows and snapshots |
| The busiest recorder's writes | A page for each of 200 commits a second: 71 GB a day | 814 GB |
| Reaction through a centre, from the furthest region | Three round trips of 40 ms, two fsyncs and about four half triggers: 170 ms | 280 ms at p99, simulated |

So datagrams take nearly all the CPU, and logic takes almost none. One medium is one thread. At 45 us a datagram, as in a flood on a rented machine, the largest
interlocking's medium would use 0.9 of its core. Neither the cost model nor the simulator knows that limit: both spread datagrams over all of a host's cores.

## What was wrong, and what was done

| Cause | Change | Effect |
|---|---|---|
| Every route of a control table needs its own field controllers at its own delays, so exact grouping merges almost nothing. | A crowded controller's blocks are cut into layers. | The largest interlocking at 320 controllers went from 1,319 stages to 699, although it got more shadows. One with about 700 neighbours went from 8,917 to 3,381. |
| An order and its proof form a round trip with one `pre`. Some such trips are no cycle of signals, so halos missed them. | A centre always copies its satellites' answers. | With layers and the next row, the predicted rate at 1,250 went from 48.1 to 49.7 Hz, and 320 was no longer refused. |
| Each of a satellite's nine sensors was an export of its own. | One stage carries them all. | The median log at 320 went from 17 to 10 KiB a second. |
| Two interlockings form a cycle of two hops and two delays, which has no slack. | The cheaper side copies the other's places at the border. | The predicted rate at 5,000 went from 42.6 to 49.3 Hz, and the age from 556 to 461 ms. Windows and one more sensor's export changed between those runs too. |
| Trials could only move whole interlockings. | There are none if no slow cycle is left. | Planning 1,250 went from 105 to 7 s of CPU, with the same plan. At 320 the trials had chosen one core for everything, which simulated no better: 338 against 340 ms. |

The first three changes were built together, so their separate gains in rate are not known. The solver of offsets was also rewritten to merge the
constraints between two groups, and candidates now share their bodies. The gain of those two changes was not measured alone.

## Simulated

`small-machines` ran these on rented machines' stalls, with 0.1% loss, and checked every value and age. The build had early versions of the gate, and of zones by geography.
Reaction is from a lamp's furthest sensor within one `pre`, and was taken by a probe that is not part of the simulator.

| Controllers | Seconds measured | Slowest lamp, Hz | Age p99 and most, ms | Reaction p99, ms | Falls | Standbys that led |
|---|---|---|---|---|---|---|
| 320 | 4 | 49.5 | 352, 391 | 259 | 0 | 0 |
| 1,250, before interlockings copied each other | 2 | 47.5 | 336, 374 | | 0 | 0 |
| 5,000 | 2 | **45.0** | 387, 494 | 280 | 0 | 11 |

**The full size misses 48.5 Hz.** Eleven standbys had taken over with no injected fault, and a stream had a gap of 207 ms, which is a tenth of the time measured. That
may be the whole loss, but no longer run has shown it. A lamp came within 6 ms of its limit. That run took 560 s of CPU and 9 GB.

## The time of `bundle`

At full size it took 26 s, 38 s of CPU and 1.7 GB. `plan` took 19 s and 1.2 GB. By slices of a second, `bundle` spent 3 s on loading, 3 s on signatures, 6 s on the other passes,
2 s on loading the model again to check its assertions, 4 s on predicting ages, 3 s on writing, and 4 s on predicting rates for the plan's summary. The second
load and one of the two predictions could go. Other kinds are slower. At 5,000 controllers on 400 hosts at three sites, with a load of up to 700,
`plan` took 33 s of CPU for `line`, 234 for `stations` and 373 for `junctions`, in at most 1 GB. It predicted only 38.5 Hz for `junctions`.

## Wrong guesses

- We expected the field's cycles to be the problem, and halos to be the cure. In this logic only the safety code forms a cycle. Points and signals form a path that returns to the centre.
- We first raised the limit on a model's inlined size to a flat 64 million. The test of short hostile texts then took 12 GB. The limit now grows with the text.
- Firing each block as one stage would give the fewest stages. It was not built, since it can turn such a returning path into a cycle that the model lacks.
