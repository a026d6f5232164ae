# W7: a change that moved a controller lost the trains of its pause

Found by model-run outside testing of 0.4.0.

## How it showed

Both hosts were wired to the same tracks, and both drivers kept scanning. Every train that passed between the tracks' last tick and the switch was lost. That
is seconds if another region is behind, and the whole stall if the change goes round a dead host.

## Cause

Such a train was only an alarm in the old host's driver, which dropped it with the input. The new host's driver refused its lines until the switch.

## Fix

[The gap that a first reading raises](w8-trains-lost-with-their-holder.md) already stops the loss, but would show every moved track occupied. So the new host's drivers
now begin at staging, in ports of their own. When the old plan has ended, `change` asks the old host which inputs hold nothing, and has the new host give receipts for those.

So a lost message or a dead host errs on the safe side, and nothing stored has a new format.

Our first version stopped there. But a host that had the standby gains no input and raises no gap, so it lost a train that only the old leader's driver had seen. The inputs that
are held are now raised in the new plan's ports too.

| Also thought of | Why not |
|---|---|
| The new host asks the old one after the switch | A retired host is gone by then, and that is the usual reason for a move. |
| The held trains go into the takeover | It is written before the decision, so the trains that follow would be lost. It is also stored. |
| A new catalogue at staging | Seats are locks on that file. A paused driver would still write in one that another had taken. |

## Cost

A change that moves field inputs with safe values stands still for three more round trips and one scan, and up to 2 s for each step at which a host has just hung. Other
changes have one more round trip, before the hold.

A Modbus gateway refuses a map with an input that its host lacks, so it usually starts after the switch, and the safe values are latched. A train that only the old leader's driver has seen is
lost if its host is dead or does not answer, and the standby's watch is unbroken.

## The outside script

The first script for this waits until the tracks have stood still for 0.3 s. Since [a change slows a region that is ahead](d6-change-holds-a-region.md), they no longer do, and it gives up after a change that has succeeded. Its replacement
suspends `change` at that tick for the length of the train, and counts only the new plan's ticks. It held in five runs with a move and five without.

## Test

`crates/lockstep/tests/field/moves.rs` moves a paused controller off a host that retires. A second case moves it to its standby's host. One track has a held train, and the other must stay clear.
`a_train_that_passes_in_the_hold_of_a_move_is_latched` has the outside script's case, in which all is healthy.
