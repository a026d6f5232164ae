# Small machines in the simulator

## Problem

0.3.0 ran `junctions` at 49.7 Hz on one large machine and at 18 to 27 on 64 of one core, where `plan` and the simulator both said 49.9. Neither charged anything for a datagram. So every
idea needed rented machines, whose speed varies twofold by the hour, and [the last round](real-machines.md) tuned thresholds on single runs.

## Options

| Option | Verdict |
|---|---|
| A delay for each cell that grows with its host's load | Not built. It would model the medium that we meant to replace, and could not show what packing or a resend does. |
| Real processes under `taskset`, on one machine | We had that (`scripts/many-hosts`). Loopback is so cheap that it gave 47 to 49 Hz. |
| **The real `Medium`, in virtual time, on a processor that pays for each datagram** | `Medium` already had no socket and took the time as an argument. The simulator got one hook, `Carrier`. |

The deployment is planned and provisioned by the code of `bundle`, so zones, standbys and keys are the real ones. Its prices were measured on rented machines.

| | |
|---|---|
| A datagram, at each end | 100 to 180 us if it comes alone, 45 us behind another |
| Overload | from 7,000 datagrams a second, stalls of 20 to 60 ms, four times a second and more in proportion |
| A usual machine | Pareto stalls: on 640 machines in 20 s, 720 over 5 ms and 2 over 30 |
| A bad machine | half its time is stalls, with one over 30 ms in each second |

## Calibration

At `c6778eb`, with 0.3.0's medium and planner, on 64 hosts of which one is bad. The real figures are the single runs of [real-machines](real-machines.md). Rates are in Hz.

| Kind | Simulated | Real | At a 20 ms round trip and 1% loss: simulated | Real |
|---|---|---|---|---|
| `line` | 46.2 | 49.2 | 48.0 | 49.4 |
| `ring` | 48.7 | 49.5 | | |
| `circles` | 47.2 | 49.1 | | |
| `emergency` | 46.2 | 49.2 | | |
| `irregular` | 46.0 | 48.2 | 34.3 | 34.4 |
| `stations` | 46.7 | 48.0 | 32.5 | 36.3 |
| `regions` | 39.2 | 47.1 | 37.0 | 36.4 |
| `junctions` | **18.7** | 26.6 | 12.3 | 11.0 |
| `centre` | **33.3** | 23.7 | | |
| `clique` | 23.0 | 20.7 | | |
| `mesh` | 22.0 | 20.2 | **17.5** | 12.6 |
| `fan-in` | 23.7 | 17 to 21 | | |

The three in bold miss the aim of 20%, and `fan-in` is within it only of its better real run. `junctions` gives 34 with no bad machine, so the real figure lies between the two, as the real machines did.

## What failed

- **Fitting the time slice.** A waking process waits for the core up to a slice. With 1.5, 2 and 3 ms, the old medium's `Strain` flipped between two modes, since it judged load by its own lateness. No value fitted all kinds. We
  kept 3 ms and stopped fitting: the threshold was the unstable part, on real machines too.
- **Independent stalls.** Rented machines also stall *together*: in one batch of 64, most stood still for 25 to 40 ms at the same moment of every other second. We first took that for a timer of ours. But its phase survived restarts of the
  deployment, and differed between batches. The simulator has no such stalls, and is 1 to 2 Hz too kind to such a batch.

## Three sites, with drivers

Real runs on 63 rented one-core machines at three sites gave `line` 48.8 Hz with oldest lamps of about 440 ms, and `junctions` 40.5 Hz and 600 ms. The simulator had no drivers, and one delay for all hosts. It gained both, 30 us for the second channel, an fsync of 2 ms,
the stall of 25 to 40 ms that all machines have in every other second, and *crowded* machines, which lose a fifth of their time. These are single runs of 6 s, with the planner of those real runs.

| Machines | `line`: Hz, age p99 in ms | `junctions`: Hz, median age, p99 |
|---|---|---|
| quiet | 49.5, 439 | |
| 3% crowded | 48.3, 496; on seed 2, 48.5, 564 | 44.8, 470, 671 |
| 10% crowded | 46.5, 578 | 40.2, 533, 798 |
| all crowded | | 22.3, 872, 1,675 |

No one share fits both real runs, which were on machines whose neighbours changed by the minute. The default is 5%. The real lamps also passed 900 ms some hundreds of times in 100 s, which these runs are too short to show.

## Under load

The next real runs showed that those machines were too kind, and wrong in kind. A bare timer ran beside the deployment on each of 63 machines.

| Measured | Model |
|---|---|
| There was no common stall. | None. |
| On four machines in five, the worst delay of a second had a median of 2 ms. | Pareto stalls from 1.5 ms, twice a second. |
| The fifth had 10 to 25 ms in most seconds, and lost up to 15% of its time. | Pareto stalls from 2.5 ms, twenty times a second. |
| Some machine stood still for 30 to 125 ms in three seconds of four. | The tails of those two. |
| The same work cost up to twice as much on some machines. | Each machine has a speed of its own. |
| Controllers, standbys, drivers, the medium and the recorder took 30 to 45% of a core. | Higher prices for a wake, a refresh and an fsync. |

With the plan that had run at 36 to 42 Hz, `junctions` now simulates at 44.8 Hz, with most lamps falling and 58 needless takeovers in six seconds. So the model is still too kind: in later real runs, the worst machine lost 35 to 58% of its time.
`--bad 1` adds such a machine. The tests keep the earlier machines.
