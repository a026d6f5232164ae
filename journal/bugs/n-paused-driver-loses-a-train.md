# New: a paused driver's train was taken for an earlier one

Found by model-run outside testing. 0.4.0 dropped all trains that only the standby saw.

## How it showed

One of two `lockstep field` was paused. Both programs reported a train, and 1.5 s later only the paused one's reported another. That was never latched, in 3 of 3 runs.

## Cause

A train had its scan's time, and lines that pile up count as being as old as the pause. That is the safe end for a lease, and the wrong one for a train: the leader had had the safe value since.
So it was for any driver that is paused between a scan's start and its readings.

## Fix

A train dates from the write of its first scan. That also replaces the date of its own that a train had after [a refused line](n-refused-line-hides-a-train.md).

## Cost

A train that both drivers saw, and that left during the pause, is latched again after it. A line has no time, so nothing tells that from a second train.

## Tests

`a_train_that_a_paused_driver_reports_late_is_not_repeated`, in `crates/testing/sim/tests/watches`, failed before. The next one shows the cost, and is expected to fail.

## Since then

[Counting trains](../counted-trains.md) closed this. One train in the pause and one in the late scan give equal tallies, so that is one train. No test of it is expected to fail any more.
