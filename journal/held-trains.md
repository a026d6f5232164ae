# How a standby learns that it may forget a train

[counted-trains.md](counted-trains.md) has since replaced this design.

## Problem

A driver [holds a safe reading](field-cells.md#holding-a-safe-reading) until its instance gives a receipt. A standby latches nothing, so it gave none, and
simply forgot what was over a second old. A train that both drivers saw during a stall was therefore never latched if the lead moved a second later. Within that
second, every takeover latched trains again that were long in the log.

Holding for ever is no answer, since the train would come back weeks later. And a standby is silent, which it must stay on small machines.

## Options

These were settled by argument, and only the last was built.

| Option | What goes wrong |
|---|---|
| The leader tells the standby how far it is, all the time | Steady traffic for every standby. |
| At a takeover, work out from the ticks when the last one was latched | The pace gives only a lower bound on the time since, and a stall is just the other case. |
| Date the last latch by the recorders' clocks | No traffic at all. But after the recorders restart the date is unknown, and every train since the standby began would return. |
| The leader logs a time on the standby's clock | It needs a record, a place in the snapshot and a name for each machine's boot, and a change loses it. |
| **The standby asks when it has seen a train, and the leader answers** | Two small cells to three recorders and back, for each train. Nothing while none comes. |

The answer does not wait for a tick. The leader gives it once it has a scan from after the question, and no alarm that is uncommitted. So a stalled leader
answers for a train that it logged before the stall. The receipt goes to the driver like any other, so it outlives the standby.

## Three more ways to lose a train

Listing what can end between a reading and its commit showed these. Each is now a test.

- A new driver overwrote its predecessor's cell, alarms and all. It now reads them back first.
- A driver that joined a new start began with no alarms, and one whose host was down did not follow its inputs at all.
- The other way round: a dead driver's seat shows its last alarm for ever, and each new boot latched it again. A boot now reads the old receipts back.

The first two had been hidden by the alarm that every new driver raised, which [had to go](failed-drivers.md).

## What is left

- A train shows twice if it has left, and the standby takes over before the answer. Missing it would be worse. Counting trains in the snapshot could tell the two cases apart, but
  merged trains and restarts make the counts differ.
- A train that only the standby's driver saw is dropped if the leader lives on. That needs the leader's driver to be silent, and the standby not to take over meanwhile.

`sim/tests/trains.rs` sends trains of 1 to 300 ms through random restarts, pauses, cuts and switches. On 2,400 seeds of 150 steps, each was latched before any later reading, and an
input with no trains never showed one. The one failure was the simulator's: it dated a latch by the boot that adopted it from the log, and not by the one that made it.
