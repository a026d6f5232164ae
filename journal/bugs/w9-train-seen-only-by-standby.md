# W9: a train that only the standby's driver reported was dropped

Known before, as K2.

## How it showed

The leader's driver was silent for 80 ms, which is within its lease, and a train of 40 ms passed. The standby's driver reported it, and it was never latched.

## Cause

The standby's question was a bare number. The leader answered once it had any later scan, which assumed that both drivers see every train.

## Fix

The question names the inputs, and how long ago they read the safe value. The leader raises an alarm for each on which it has had none since 100 ms before that.

The hard part is not to invent one. A question that waited in a cut or a pause, or that a dead standby left with the recorders, makes its train seem later than the
one in the log. So the leader first has it asked again, and counts the age from its own request. It answers in two steps, *taken* and *logged*, so that a stall
does not hold up later questions.

Stored plans fix the size of the log's cells, which left 63 bits. So a question covers one group of 32 inputs, and has one coarse age.

| Also thought of | Why not |
|---|---|
| The leader gives way, and the standby latches what it holds | It repeats every other train that the standby holds. |
| Comparing counts of trains | One that only the leader saw hides one that only the standby saw, however much later. |

## What is left

The leader does not tell the standby of its trains. So one that only the leader's driver has seen is lost if that host loses power before the commit, and the standby's watch is unbroken. Telling it
would take the same questions the other way round, for which the note has no room. With only a digest, a standby that found a difference would have to show every track occupied.

## Cost

Such a train is latched two round trips late. Two drivers' reports within 100 ms of each other count as one train. That span grows by the network's delay, and by up to a third of the
train's age if the standby tells of it late. Trains in many groups at once [needed more](n-faults-of-the-first-watch-fixes.md).

## Tests

`a_train_that_only_one_driver_reports_is_latched_once` and the next in `crates/testing/sim/tests/watches.rs` failed before. The one after them guards against inventing.
`through_any_faults_a_train_is_latched_whichever_drivers_report_it` passed on 600 seeds of six trains, and keeps 24. `a_train_that_only_the_leaders_driver_reports_outlives_that_hosts_power` is expected to fail.
