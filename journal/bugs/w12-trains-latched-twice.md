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

## What is left

A standby that takes over latches any train for which it has no receipt. That repeats one that has been logged and has left within a question's round trip, or while the standby was down or cut off. The outside test pauses the leader 80 to 190 ms
after a train. It found no repeat in two runs of 12 faults, and one in a third, on a machine with a load of over 100.

The log shows a train, and the standby holds one, and only time could say whether they are the same. Each way to decide that we found may miss a train, which is worse:

| Way | What goes wrong |
|---|---|
| Count the trains in the log since the last receipt | One that only the leader saw stands in for a later one that it never logged. |
| The leader announces each train, and the standby dates that on arrival | After a pause, an old announcement covers a new train. |
| The leader stays at the safe value until the standby has its receipt | Short trains get longer, and two may merge. |
| The log has the time of each safe reading | It is safe, but needs a new stored record, and is only as exact as the same round trip. It would help with a standby that was away. |

A `stop` within one commit of a short train can also repeat it, since the receipt cell ends with the ports.

## Cost

A standby whose input keeps going to its safe value now asks once a round trip, and not four times a second.

## Tests

`a_restart_at_any_moment_of_a_trains_commit_latches_it_once` and `a_takeover_soon_after_two_trains_repeats_neither` in `crates/testing/sim/tests/watches.rs`, and the test in
`crates/core/protocol/src/field/driver.rs`. `a_standby_that_was_away_does_not_repeat_a_train_that_is_logged` is expected to fail, and shows what is left.
