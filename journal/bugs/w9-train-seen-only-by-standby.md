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

| Also thought of | Why not |
|---|---|
| The leader gives way, and the standby latches what it holds | It repeats every other train that the standby holds. |
| Comparing counts of trains | One that only the leader saw hides one that only the standby saw, however much later. |

## The other way round

A train that only the leader's driver had seen was lost too, if it was held through a stall and that host then lost power. We had thought that the note had no room to tell of it. But an
answer takes only 28 of the 63 bits. The rest now name the leader's trains that it has not latched and that no question has named, in one group of 16 inputs. The standby holds those like its
own, and so asks of them. That question is the acknowledgement on which the leader goes on to the next group, and its answer is the receipt.

A train that is latched at once is not named, since its entry travels with the note. The note has ten bits of the leader's epoch, since the recorders keep a dead leader's last one, and a
standby would otherwise take it up again at each new era.

## A standby that asks only once

Found by reading. If the standby lost power after its question had left, the leader waited for the repeat for ever, although it knew of the train. A question now comes with [the standby's clock](w12-trains-latched-twice.md), which
shows for how long it has been on its way. After 400 ms with no repeat the leader goes by that. A leader that has heard that clock only once cannot, since the recorders keep a dead standby's last question for good.

## What is left

A train is still lost if the only host that saw it loses power before any word has left it: within a trigger, or while its instance is paused, down or cut off. Take that run, and the same one with no train. All that outlives
the host is alike in both, so the other instance latches the same in both. To cover the first, it must latch a train on every input whenever it takes over from a leader that has fallen silent.

We tried that at each takeover. The test for this case then passed, and 22 others of the 38 in `watches.rs` failed, by trains on a clear track. The choice is not between one missed train and one false one. It is between a train that one of two
running drivers has denied, in the moment in which the other host dies, and every track of every controller of that host going occupied and clear again at each pause. That releases routes. And here a watch was unbroken, so the rule is to latch what it reported.

| Also thought of | Why not |
|---|---|
| Substitute only if the standby's own scans were late | That is the one way in which sound sensors disagree. But takeovers come with stalls of machines, so it would invent trains where nothing has died. To wait for the old leader first costs 2.4 s each time. |
| The host writes what it holds to its disk | The train would be latched when the host is back, minutes later, and so would all that the standby has logged meanwhile. |

## Cost

Such a train is latched two round trips late. Two drivers' reports within 100 ms of each other count as one train. That span grows by the network's delay, and [a little](n-late-train-taken-for-an-earlier.md)
if the standby tells of it late. Trains in many groups at once [needed more](n-faults-of-the-first-watch-fixes.md).

## Tests

`a_train_that_only_one_driver_reports_is_latched_once` and the next in `crates/testing/sim/tests/watches` failed before. The one after them guards against inventing.
`through_any_faults_a_train_is_latched_whichever_drivers_report_it` passed on 600 seeds of six trains, and keeps 24. `a_train_that_only_the_leaders_driver_reports_outlives_that_hosts_power` and
`trains_all_over_a_large_controller_outlive_the_only_host_that_has_seen_them` failed before the second fix. So did `a_train_outlives_a_standby_that_could_tell_of_it_only_once` before the third. `a_train_outlives_a_host_that_could_tell_nobody_of_it` is expected to fail.

## Since then

[Counting trains](../counted-trains.md) replaced the questions. A host that loses power unheard still takes its train with it, since that looks like no train. It is now a stated limit, and `a_host_that_loses_power_unheard_takes_with_it_only_a_train_that_no_other_driver_saw` tests what holds. No test of it is expected to fail any more.
