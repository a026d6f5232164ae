# W12: a takeover, a restart or a change latched a train again

Known before, as K3 and K4. The takeover's part is narrowed, and not closed.

## How it showed, and the fixes

| Case | Cause | Fix |
|---|---|---|
| A controller was killed just after a short train. | The receipt follows the commit, so the next boot could not tell that the alarm was in its log. | The receipt cell names the tick before the recorders are shown it. A boot whose log has that tick gives the receipt. |
| The leader was paused up to a third of a second after the second of two trains. | A standby asked only every 250 ms, and the leader then waited for another scan. | It asks at once, and a leader that has committed the train answers in the same trigger. |
| Each change on small hosts latched 34 to 60 substitutes. | A driver that joined new ports took each train that stood there for a new one. Those that left before the first tick were held. | The scan that it carries over raises nothing. |

We had taken the last for trains that passed during the gap. But the driver's trains last 2 s, and the gap was 1 s. With 640 such tracks on one machine, six changes of 0.4.0 latched 17
substitutes, and each one only lengthened a train that was logged already. 80 trains leave each second, so 34 to 60 fit a start of 0.4 to 0.75 s. We did not run the small hosts again.

## The log dates its trains

A standby that took over still latched any train for which it had no receipt. That repeated one that had been logged within a question's round trip, or while the standby was away. The outside test found that in 1 of 12 faults on a loaded machine. A `stop` within
one commit of a train did the same, since the receipt cell ends with the ports.

Only time can say whether the log's train is the one that an instance holds. So each instance shows its machine's clock in its note, and the leader logs each train's time on both clocks. We had put that aside as only as exact as the same round trip. That was wrong: it
is as exact as the quickest note of the last seconds, and errs only towards a repeat.

| Trap | What we did |
|---|---|
| A logged train stands in for the next one, 70 ms later | A time counts only if it is nearer to this alarm than to the one before. |
| After a reboot, old times lie in the future | A clock's zero comes from the boot id. |
| The standby's clock stands still, and the leader's estimate runs on | A thaw changes that zero, and a time after the present never counts. |
| With one recorder down, the other two disagree for a moment at each new note. A leader then ended its wait for a takeover, and substituted. A question could cause that before, and the clock would each second. | An instance keeps the last note on which two have agreed. |
| On real hosts, 1 of 350 trains was still repeated. It came during a stop, and the instances led in turn within 80 ms of the resume. We take it that the first knew too little of the other's clock. | An instance shows its clock from its first trigger, and a train that has waited is dated by its tick, which leaves seconds to spare. The simulator shows that part, and we did not get the case again. |
| The old leader had logged a train that only its driver saw, and told the new one of it for want of a receipt | A leader checks a question against the log's times too. |
| A new kind of record would change the stored format | It has the form of an echo for a seat that there is not. |

These other ways to decide may miss a train, which is worse:

| Way | What goes wrong |
|---|---|
| Count the trains in the log since the last receipt | One that only the leader saw stands in for a later one that it never logged. |
| The leader announces each train, and the standby dates that on arrival | After a pause, an old announcement covers a new train. |
| The leader stays at the safe value until the standby has its receipt | Short trains get longer, and two may merge. |
| Take the two crystals to be alike while the standby is away | After an hour, a logged train might stand in for one that came 7 s later. |

## Long trains, and changes

These were known from reading. Each now has a test, which failed.

| Case | Cause | Fix |
|---|---|---|
| Only the old leader's driver saw a train of over 100 ms, and the lead changed before its receipt. | The log had the train's start, and the question its end. | A question gives the start. |
| The new leader's driver had reported a train over 100 ms late, or it had been away for over 35 s, so that the allowance for drift used those up. | The log had only the start. | It has the last tick too, which stands for all that came before it. A train of a second now covers eight minutes of absence. |
| A change gave the lead to a home that had been down. | The new log has no times. | The home [doubts](n-resume-replays-trains.md) its trains, however recent. |
| A change moved a controller whose standby had no receipt. | Any held train was raised anew, and a standby's host that became the home kept its own. | The hosts give their trains' ages, and one that the leader has had since does not count. A host that keeps the input gets the receipt. |

## What is left

A train is still repeated if the new leader has no receipt, and its driver reported it after it had left the old one's, and over 100 ms after it came. The allowance for drift counts as lateness, and a leader that has restarted in a new era knows no clock of an instance that is down.

Take such a run, and one with two trains, of which each driver saw one, and whose leader died before it was told of the second. If the crystals differ by what is allowed, the log and the new leader's cells are alike in both. So whatever spares the
repeat in the first misses a train in the second.

## Cost

A standby whose input keeps going to its safe value asks once a round trip, and not four times a second. Each instance with field inputs changes its note once a second. A train takes up to 48 bytes in the log, and 20 bytes in each later snapshot. A scan cell
holds 15 inputs, where it held 18.

## Tests

`a_restart_at_any_moment_of_a_trains_commit_latches_it_once` and `a_takeover_soon_after_two_trains_repeats_neither` in `crates/testing/sim/tests/watches`, and the test in
`crates/core/protocol/src/field/driver.rs`. `a_standby_that_was_away_does_not_repeat_a_train_that_is_logged`, `a_takeover_at_any_moment_of_a_trains_commit_latches_it_once` and the three after it each failed without their part of the dating.
So did `a_leader_waits_for_the_takeover_although_its_two_recorders_hand_on_notes_at_different_times`.
The move's are the last two in `crates/lockstep/tests/field/moves.rs`. The other three later cases have `a_long_train_that_only_the_old_leaders_driver_saw_is_latched_once` and the next, and `a_home_that_gets_the_lead_with_a_new_log_repeats_no_train_of_the_old_one` in `changes.rs`.
`a_standby_that_was_away_for_minutes_repeats_no_logged_train` and `a_train_that_has_left_before_a_late_driver_reports_it_is_latched_once` are expected to fail, and show what is left.

## Since then

[Counting trains](../counted-trains.md) closed the rest. A late report has the same count, however late it is. No test of it is expected to fail any more.
