# A simulator that drives the real state machines

## Problem

Restarts on real processes give perhaps ten faults a second, and a failure cannot be run again. The
dangerous cases are several faults within a few milliseconds of each other.

## Design

`protocol` and `quorum` take a port and, for recorders, a store and a time. They have no clock of
their own, so `sim` runs them unchanged from a queue of events. One seed fixes the model, the
placement, the planner's options, the clocks and 10 to 60 steps of faults. Each seed leaves out about
40% of the kinds of fault, so that the rest meet more often. A seed takes about 70 ms.

Options are drawn too, far outside their defaults: a snapshot every 2 triggers, 30% drift, a 100 ms
medium. Rare paths are common there.

The healed phase asks every stream to pass the furthest one by 300 ticks. That is more than any buffer
holds, so no stream can get there on values made before the faults ended.

## What it found

The first 3,000 seeds found two things. Neither was a wrong output.

| Symptom | Cause | Fix |
|---|---|---|
| A `set` latched twice | Two boots of a feeder were alive. One missed the acknowledgement of its own request, saw a later number, and offered the request again. | A request whose number has been overtaken is answered "unknown" and dropped; see [sets](sets.md). |
| A controller never finished starting | The simulator's own fault. It gave an old and a new boot one port, so the old one overwrote a cell that the new one believed it had already shown. A lock on the real port file rules that out. | An old boot has a port of its own, as on another host. |

The first guess for the second was a liveness bug in the election, and reading the log's
code found nothing. A dump of the writer's state showed at once that no recorder had seen its epoch.

The same simulator, run on generated railways, found two faults of speed: a lead taken at every start
([ride-through](ride-through.md)), and a replay limited by the size of a mirror
([snapshots](snapshots.md)).

## What it leaves out

- The store is atomic. Torn writes and damage are tested on the real store.
- The medium is a model. The real one has virtual-time tests of its own.
- An old boot of a *recorder* never wakes. Hosts' generations fence that, and real processes test it.
- Work takes no time, so it overrates plans with much traffic; see [shadows](shadows.md).
