# Counting trains at their sources

## The problem

A train was an *alarm*: a time, held until a receipt. Two drivers share no clock, so "the same train" meant "within 100 ms", and that took questions through the recorders, dated clocks in the log, and three more
steps in a move. Each fix traded a missed train for a repeated one. Thirteen tests were expected to fail: late reports repeated trains, slow disks and stalls merged them, and moves lost them.

[held-trains.md](held-trains.md) had rejected counters, because two drivers' counts differ. That was the wrong guess. The counts need never be equal: the log holds an offset for each driver, its *mark*.

## Options

The first three were tried only in an abstract model, or argued.

| Design | Why not |
|---|---|
| A FIFO of scans | It latches old clear readings, and two FIFOs that disagree cannot be merged. |
| The restrictive value wins, with a hold | It merges the trains of a stall. A returning driver's trains are repeated or dropped. |
| One source | Each loss of that driver invents a train on every input. |
| **Counts and marks** | Chosen. [The rules](../docs/internals/field.md) use time only to tell that all is quiet. |

One history got worse. If each driver sees one train and misses the other's while the instances are apart, the counts are equal and one train is lost. Times told those apart. It takes a fault of each sensor.

## Where the build left the first design

| First design | Built | Why |
|---|---|---|
| A heartbeat every 20 ms names the versions of the report cells. | Each cell has its own echo, and travels on a change or on request. | A leader whose own driver vouches needs nothing from the other. See the datagrams below. |
| Reports cross plans, so the old leader marks a new host. | `change` hears both over HTTP, and works the mark out. | No medium joins two plans, and the old leader may be paused or dead, which is often why it moves. Hosts keep no state for it. |
| A ledger's change is logged atomically with its row. | A replay applies each row to the ledger. | Most ticks then log nothing more, and a break of 2,048 inputs need not fit one entry. |
| Each start of a driver is a boot. | A driver takes the watch over from the cells, with a lapse if 100 ms have passed. | A dead driver's unheard trains survive, and a quick restart still has no break. |
| (The old notes passed through the recorders.) | The two instances have cells of their own. | Notes wait for fsyncs, and recorders' hosts are the busiest. The price is that a plan from an earlier release lacks those cells. With only a warning, such a run missed and invented trains. So a run on one machine now gets the cells as it loads, and a deployment's hosts, which cannot work them out, refuse. |

## What the reports cost

`cargo run --release -p small-machines --example reports -- KIND TRACKS` simulates 640 controllers with standbys on 64 one-core hosts, with the real media. Each figure is one run of 8 s: datagrams sent and received
each second, at the mean host and at the busiest. All ran at 49.7 Hz or more.

| Tracks | `line` | `junctions` |
|---|---|---|
| No safe values, so no reports | 1,453 and 2,097 | 2,069 and 3,425 |
| Empty: one exchange a second | 1,474 and 2,150 | 2,117 and 3,462 |
| A train of 2 s on every track every 8 s | 1,474 and 2,159 | 2,107 and 3,464 |
| The same as first built, with ten exchanges a second under each train | 1,507 and 2,245 | 2,130 and 3,441 |
| Every standby's sensors stuck: 25 exchanges a second | 1,727 and 2,870 | 2,302 and 3,458 |

So busy tracks cost the mean host under 2%. The heartbeat was not built. It would have been 50 exchanges a second, twice the last row's. The planner does not count these datagrams, and sends them directly unless
the two segments already have a route.

## Speed

`SECONDS_TO_RUN=8 scripts/bench-field` drives 10,240 inputs on 32 idle cores. Before and after ran in turn, three times each. With standbys, `run` got `--standby` too.

| | Before | After |
|---|---|---|
| Slowest stream, Hz | 49.75 | 49.75 to 49.88 |
| Reaction p99 on one controller, ms | 45.1 to 45.6 | 44.3 to 45.4 |
| With standbys, Hz | 49.62 to 49.75 | 49.75 |
| With standbys, p99 | 54.5 to 63.6 | 46.2 to 57.7 |

Those are all changes of value. That a train takes the leader's very next tick is a test in the simulator.

## The model check

`field/model_check.rs` runs the real rules on one integer input. Beyond the abstract model, it has the cap, restores, rows that are lost after their ledger was logged, sources that are only presumed live,
the `valid` flag, and the real `Move`. The wider run has 11 sets of bounds and 47 million states, and takes over ten minutes. A move of both sources with two trains was covered only by random histories, and records only by the
simulator. Ten still wider runs at once ran out of 20 GB.

We removed twelve rules in turn, and the quick runs caught eleven. They miss a break that keeps the other source's mark, which the abstract model catches with two trains, an outage and a break.

## What failed on the way

- **A new driver took its predecessor's other inputs for its own.** The old tests found it.
- **A standby never sees a recorder's clock**, so it could not tell that its machine had been frozen, and took its next train for the one that it had missed. It now watches the clock in the leader's challenges.
- **A tick that only the standby's driver held safe was not marked as a substitute**, so that `valid` stayed true to a train's end. An outside check then found it beside other inputs of a clear scan. Three promises met: either driver holds an
  input safe, what is no substitute comes from one scan, and `valid` is true while any driver reads the value. To wait for both drivers would stall every scan at each train's end. We gave up the last: `valid` now speaks of the leader's driver alone.
  That also saved ten challenges a second under every train.
- **A move kept the first moment at which its sources were quiet.** Outside testing found 13 faults in 62 moves under load, where a driver had missed a 50 ms train since: a later train was lost, or that one was repeated. `change` now keeps the last such moment, hears the
  sources up to the decision, and tries again if all new sources are behind. The first fix took the lower of two old sources' totals, which is too low beside a paused standby, so two tests' moves never ended. The model check then found that the second lost a train of an old driver that restarted.
- **A leader with no reading let its substitute stand for the trains that the standby counted.** That merged trains which a source had vouched for, so they now stay owed. It also gave up on a standby whose driver was only on probation.
- **A new host that restarted after the staging had no mark**, and lost its trains. It now counts from the round before the staging.
- A new driver needs the skew and two round trips before it vouches. One test gave it 150 ms on a network of 25 ms each way, which was enough before.

## Whole scans

Inputs of one driver that no equation joins drift apart in an outage, if only some have a safe value. [Four promises](bugs/n-outage-tears-scans.md) cannot all hold then.

| Choice | Why not |
|---|---|
| Those behind take ticks faster. | A timer that starts then runs out early. |
| Those behind are left out if the gap is long. | They would never move again by themselves. |
| Refuse such a driver. | A host does not know which inputs are joined on other controllers, so it would refuse sound drivers. |
| **Those ahead wait.** | Chosen. The wait is as long as the outage. |

That wait was once taken back, since it merged trains and `status` said healthy. Trains are now counted through it. `status` did say healthy again at first, and now names `input_behind` with the remedy.
