# New: a move hid trains that only the standby saw just after it

Found by model-run outside testing of [the fix for repeats in a move](w12-trains-latched-twice.md). 0.4.0 dropped all trains that only the standby saw.

## How it showed

A change moved a standby, with no fault. Only the standby's drivers saw trains, one every 12 ms over 400 tracks. About 100 ms of them were never latched.

## Cause

A move gives a receipt up to its mark for a clear track. The leader took any receipt for a train at that time, and so a report within 100 ms after it for the same one. A leader that moved had that already, and the fix spread it to one that stays.

## Fix

A receipt stands for no train. An instance notes when it has latched an alarm itself, and only that counts beside its driver's readings. That alone [repeated trains](n-move-repeats-an-absent-standbys-trains.md).

We first let a receipt stand for the trains before it. But a question makes a train seem older, by up to 33 ms and a delay. So one or two were still lost in 7 of 12 moves of the standby, and in 2 of 25 of the leader. So was any train of a standby that was cut off while its home moved.

Our own copy of that load, with a scan every 5 ms, lost trains in only 1 of 20 moves of the standby and none of 20 of the leader. After the fix it lost none in 30 and 25.
Nor did it in 18 where only the new host's driver saw trains, so that no other report could stand in for one near the mark.

## Test

`a_moves_receipt_hides_no_train_that_only_the_standbys_driver_reports`, in `crates/testing/sim/tests/watches`, failed before.
