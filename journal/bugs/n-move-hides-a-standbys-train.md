# New: a move hid trains that only the standby saw just after it

Found by model-run outside testing of [the fix for repeats in a move](w12-trains-latched-twice.md). 0.4.0 dropped all trains that only the standby saw.

## How it showed

A change moved a standby, with no fault. Only the standby's drivers saw trains, one every 12 ms over 400 tracks. About 100 ms of them were never latched.

## Cause

A move gives a receipt up to its mark for a clear track. The leader took any receipt for a train at that time, and so a report within 100 ms after it for the same one. A leader that moved had that already, and the fix spread it to one that stays.

## Fix

A receipt stands only for trains before it. We know of no cost: a train that the leader's driver saw still has its 100 ms.

## Test

`a_moves_receipt_stands_for_no_train_after_its_mark`, in `crates/core/protocol/src/field/watch.rs`, failed before.
