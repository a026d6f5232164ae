# Using a value as soon as it is committed

## The problem and its roofline

A reaction took 45 ms on one controller (p99), 77 through a stage that neighbours read, and 84 over a hop. A commit takes about 5 ms, but only its controller read the receipts, at its next trigger.

| Step | Mean, ms | Most, ms |
|---|---|---|
| The wait for a trigger, with 3 ms of jitter | 10 | 26 |
| A commit: a refresh, a recorder's step of 4 ms, an fsync of 1 ms, a refresh | 5 | 9 |
| A hop: a refresh | 1 | 2 |

One controller needs one wait and one commit, which is a p99 of about 29 ms. A hop needs two of each and a refresh, or about 51.

## Designs

| Design | Verdict |
|---|---|
| The medium holds a whole cell back until its commit. | Not built. Acknowledgements and committed rows would wait too, which slows cycles. With commits slower than a trigger, the medium would need a queue of old samples. |
| Recorders write receipts to every reader. | Not built. It needs new cells, so stored plans would not have them, and it multiplies a recorder's datagrams. |
| Uncommitted rows travel at once, and the cell is carried again with the proof. | Built first. The link bytes of `line` went from 6,600 to 20,300 a tick, and small hosts are bound by bytes. |
| **The same, but only the proof follows, once to each medium.** | 14,400 bytes, as the simulator counts one proof for each cell. [The gate](../docs/internals/gate.md) describes it. |

A table of 12,500 reals sent 60 kB a tick with the first version, against a limit of 25. So a controller with rows in over 32 cells uses no instalments. That costs `mesh` 8 ms of age and `clique` 10.

## Each change's own gain

Simulated, on 64 controllers with the windows of the old planner. These are single runs, and give the mean and p99 of the signals' ages at the recorders, in ms. No rate changed by over 0.1 Hz.

| | Before | With the gate | And with times of arrival |
|---|---|---|---|
| `line` | 76, 91 | 59, 83 | 43, 63 |
| `junctions` | 82, 106 | 68, 91 | 52, 76 |
| `stations` | 150, 190 | 133, 170 | 101, 134 |
| `line`, 5 ms each way | 120, 155 | 113, 144 | 101, 127 |
| `junctions`, 5 ms each way | 121, 152 | 116, 142 | 103, 126 |
| `stations`, 5 ms each way | 183, 231 | 177, 225 | 156, 193 |

A lamp gains the wait for one more trigger, which these ages do not include. We had expected far more on the slow network. There the old windows let the sensors run ahead by as much as the gate saves.

On real processes, with both changes: `lockstep-bench run KIND --seconds 7`, 640 controllers on 16 hosts of one idle 32-core machine, three runs of each version in turn, with fresh seeds. Every value equalled the reference.

| p99, ms | Before | After |
|---|---|---|
| `telemetry`: reaction on one controller | 54, 46, 46 | 31, 31, 32 |
| through a stage that neighbours read | 96, 83, 81 | 45, 48, 51 |
| over one hop | 91, 85, 84 | 55, 54, 55 |
| age | 171, 147, 147 | 100, 102, 104 |
| `junctions`: reaction on one controller | 62, 56, 58 | 31, 30, 32 |
| through a stage that neighbours read | 104, 101, 100 | 77, 67, 79 |
| age | 202, 187, 191 | 150, 132, 150 |
| age when a host dies | 364, 391, 386 | 320, 325, 359 |
| CPU for a controller-tick, us | 346, 344, 335 | 357, 373, 370 |
| datagrams a second, in thousands | 50, 52, 52 | 58, 59, 57 |

Ticks also came less evenly, until stages [kept a cadence](even-ticks.md).

## The missed target

A stage that neighbours read was to react in 32 ms too. But that stage also reads its neighbours' last tick. If that row misses the trigger, the sensor has latched, and its reading waits 20 ms. On `line` this happens to about a fifth of the ticks.
We tried three rules by which a sensor leaves its row for later, by temporary edits in the simulator:

| The sensor waits if its reader lacks a neighbour's row, and | Late ticks on `line` | Cost |
|---|---|---|
| the reader has just fired, with a window of 2 | 13% | none seen |
| the reader or the sensor has just fired, with a window of 2 | 7% | 49.71 Hz on 200 controllers |
| the reader has just fired, with any window | 13% | 10 to 15% of the rate of `ring`, `mesh` and `stations` |

None moved the p99, so none was kept.

## Times of arrival

An echo dated the reader's clock by the writer's trigger, so the sample's wait in its cell counted as delay. Media could have kept echoes between hosts, but one channel would then compute ages, and a second
mechanism would have to find freezes. Instead the medium only [notes when a sample arrived](../docs/internals/medium.md#annexes). A medium that sleeps between its host's triggers notes a late time, and gains less.

The peak age at the recorders when a leader is killed, as a mean of 60 simulated seeds, fell from 202 to 158 ms with both changes. With an fsync of 40 ms it fell from 755 to 703. Calm ages fell by 40, so the roll call's own cost at a takeover remains.

The gate would have let a thawed machine light a value before its controller had seen the recorders' clocks. So signatures cover those clocks, and the driver looks for a freeze itself.

A fault test then found an invented train, just after a recorder's restart. One new clock in 2,000 is less than a year ahead of the last, and passed for a freeze. A leap of over three days now breaks the watch only if a second recorder shows it.

## The second commit stays

A lamp still waits for its own value's commit. We did not build or model-check the alternative, for three reasons.

- A signal reads its own track in the same tick. That input and the output are now one log entry, so there is no second commit to save. Other outputs would gain one commit, about 5 ms on one machine.
- Drivers are promised saved values. If a host died before the commit, and the stopped run were continued with another model, that tick could be saved with another value than the lamp had shown.
- The commit also silences a deposed leader's lamps. Without it they would need a lease.
