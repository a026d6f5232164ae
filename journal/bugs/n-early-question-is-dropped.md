# New: just after a resume, a train that the standby had told of was missed if its host died

Found by model-run outside testing of [the fix for questions that were dated too late](n-question-dated-too-late.md), in 6 of 6 runs. 0.4.0 dropped all trains that only the standby saw.

## How it showed

A quarter of a second after a resume, only the standby's driver saw a train, and its host was killed 40 to 50 ms later. Three seconds after the resume, the same train was latched.

## Causes and fixes

We found the second and third by reading, and showed them in the simulator.

| Case | Cause | Fix |
|---|---|---|
| Just after a resume | The leader dated no question until two readings of the standby's clock had had about the same delay. It waited for a repeat that never came. | The standby [dates its question on the leader's clock](n-slow-disks-repeat-trains.md). A leader takes one with no date for as late as it can be, which errs towards a repeat. An instance shows a new reading in each epoch, since its first has waited for the recorders. |
| The leader restarts within 400 ms of the question | The same: the new boot has heard only that note. | The same. |
| The standby boots again within those 400 ms, with nothing held | The leader looked only at the question in the present note. | A question stands until it is taken. |

The recorders keep a dead standby's last question, so each later boot of the leader would latch it again. But its date is on the clock of the leader's machine, which each boot has.
A note also stops dating its question as soon as that is answered.

## Cost

A train that both drivers saw is repeated if the standby dies within a round trip of asking, and its date means nothing to the leader, whose machine has since rebooted or been frozen.

## Tests

`a_train_that_is_told_of_just_after_a_resume_is_latched`, in `crates/lockstep/tests/field/watches.rs`, failed in 4 of 5 runs without the fix. In `crates/testing/sim/tests/watches`, so did
`a_train_that_is_told_of_only_once_just_after_a_resume_is_latched`, and the two after `a_train_outlives_a_standby_that_could_tell_of_it_only_once`.
