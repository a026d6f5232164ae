# Even ticks

## Problem

After [the gate](gate.md), calm streams had gaps of 80 ms, and two gap tests failed. In the simulator, 15 to 18% of the ticks of `line` came a trigger late. The floor is the drift: the fastest clock must
skip one trigger in 1,700, which is a gap of 40 ms.

A stage fired as early as its rows and its bank of four ticks allowed. So it moved forward until a neighbour's row only just met its trigger, and there jitter decided. Each miss was made up by two ticks at once.
The second of those used a reading of the same trigger, so it reached the neighbours a commit late, and they missed too. The pattern sustained itself.

## Options

All figures are simulated: `line` with 40 controllers, four seeds, 6 to 10 s from some seconds after two stalls of 400 ms. The rate is the streams' mean. *Lost* is the ticks that 20 pauses of 40 ms cost a line of
twelve, where an existing test allows one. The trials are on the branch `gate-cadence-trials`.

| Rule | Hz | Late ticks | Longest gap, ms | Reaction p99, ms | Lost |
|---|---|---|---|---|---|
| Fire as early as possible | 50.03 | 14.9% | 84 | 73 | at most 1 |
| The same, with sensors always a full window ahead | 50.03 | 15.4% | 84 | 86 | not run |
| Never make up a tick | 49.93 | 0.1% | 48 | 49 | not run |
| Make up only a lag of two ticks or more | 49.90 | 0.3% | 48 | 49 | 20 |
| The same, and then everything for 30 triggers | 49.88 | 1.6% | 80 | 59 | 3 |
| Make up every miss, but never move further forward | 50.01 | 10.2% | 84 | 66 | at most 1 |
| The same, but stay late after two misses within 32 triggers | 49.92 | 0.5% | 48 | 50 | 11 |
| **The same, but only if they are 4 to 15 triggers apart** | 49.94 | 0.7% | 48 | 50 | at most 1 |

Most links of a line allow their two ends only one offset. So one stage that stays late takes a whole stretch with it, and the others cannot win that tick back. A stall also reaches far stages as two or three
misses in quick succession, which the simpler rules took for jitter.

| Constant of the chosen rule | Other values |
|---|---|
| For 32 triggers after a stall, no miss counts as jitter. | 16 lost 2 ticks, and 1 lost 10. |
| A standing lag is forgotten at one tick in 32. | One in 66 left 1.8% of the ticks late. One in 16, with 16 triggers after a stall, lost 4. |

We chose these values with the tests of gaps and lost ticks in view, and some neighbouring values fail one of them. So the next table is from seeds that had no part in the choice.

| Before, after | Hz | Late ticks | Longest gap, ms | Reaction p99, ms | Age p99, ms |
|---|---|---|---|---|---|
| `line` | 50.05, 49.91 | 17.8%, 1.0% | 84, 61 | 78, 53 | 144, 126 |
| `junctions` | 50.03, 49.93 | 9.2%, 0.6% | 64, 48 | 66, 50 | 136, 134 |
| `ring` | 50.02, 50.00 | 8.6%, 1.0% | 64, 48 | 126, 121 | 244, 232 |
| `stations` | 50.01, 49.96 | 6.2%, 0.9% | 64, 48 | 122, 114 | 240, 227 |
| `mesh` | 50.01, 49.99 | 8.0%, 0.9% | 64, 48 | 89, 81 | 170, 165 |
| `clique` | 50.01, 49.96 | 4.0%, 0.7% | 64, 48 | 91, 88 | 177, 175 |
| `line`, 5 ms each way | 50.02, 49.93 | 13.1%, 4.1% | 64, 64 | 100, 88 | 204, 197 |
| `junctions`, 5 ms each way | 50.04, 49.96 | 11.7%, 1.6% | 68, 64 | 102, 89 | 207, 201 |

It costs about 0.1 Hz. The longest gap after six controllers pause for 100 ms fell on `line` and `junctions`, from a median of 140 ms to 124. It still passes 150 ms on some seeds, as it did before the gate.

## A reaction of 32 ms through a stage that neighbours read

Such a stage's sensors run a tick ahead of it, so its reaction is two triggers and a commit, or about 50 ms. The target needs the sensor to latch at the trigger at which the stage fires. The input's commit is then
inside every cycle between neighbours. Of two controllers whose triggers are 10 ms apart, one has only those 10 ms for a commit, a hop and 6 ms of jitter.

| Sensors latch | `line`: Hz; reaction p50 and p99, ms | `junctions` | Gap after a pause of 100 ms, median, ms |
|---|---|---|---|
| **a tick ahead** | 49.91; 35, 50 | 49.90; 35, 51 | 124 to 128 |
| only when their stage fires | 49.42; 17, 45 | 48.44; 19, 60 | 164 |
| the same, with stages that fire as early as possible | 50.05; 18, 55 | 48.63; 19, 62 | 164 |

The first two rows had an earlier form of the rule. Late latching halves the median and takes 10 to 20 ms off the median age. But it does not reach the target either, and it costs rate and gaps, which come first.

## Real processes, and a scan that ran two ticks ahead

`lockstep-bench run KIND --seconds 10` ran 640 controllers on an idle 32-core machine, with each version three times in turn, on fresh seeds. Every run had 49.8 Hz or more, and every value was right. Times are in ms.

| | Before | With the cadence alone |
|---|---|---|
| `telemetry`: longest gap | 95, 55, 51 | 54, 52, 50 |
| reaction p99 through a stage that neighbours read | 86, 49, 46 | 70, 66, 59 |
| reaction p99 over one hop | 68, 56, 56 | 60, 61, 60 |
| age p99 | 156, 103, 101 | 123, 122, 117 |
| `junctions`: longest gap | 65, 70, 70 | 60, 65, 60 |
| reaction p99 through a stage that neighbours read | 63, 58, 64 | 70, 67, 69 |
| age p99 | 128, 125, 123 | 131, 125, 126 |

So reactions were slower, which the simulator had not shown. We see two causes.

- In a run's first seconds, sensors have not drifted ahead yet. A stage that stays late gives them that lead at once. The simulated runs begin with stalls, which stand for hours of drift.
- Those runs had feeders and no drivers. A driver's scan was latched as soon as any of its inputs was due, and an input that no local stage read always counted as due. Such an input now follows the others.

These figures are from [the simulator with drivers](small-machine-simulator.md), for 60 controllers on four large hosts, after late starts. They are single runs.

| | `telemetry`: age p99, ms | Readings that wait two triggers or more | `junctions`: age p99 | Readings |
|---|---|---|---|---|
| Before | 171 | 74% | 133 | 16% |
| With the cadence | 131 | 90% | 120 | 3.5% |
| And a scan that waits if any of its inputs can | 112 | 0.4% | 120 | 3.5% |

The last rule had once held a mesh to 46.9 Hz, so we kept only its part about inputs without a local reader.
