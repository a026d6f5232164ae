# New: an old question of a standby that had stopped invented a train

Found by model-run outside testing of [the fix](w9-train-seen-only-by-standby.md) by which a leader takes up a question that is never repeated. No release has it.

| How it showed | Cause | Fix |
|---|---|---|
| Two recorders were paused, a train passed, and the standby was paused too. After the stall the train was latched twice. | An echo over 4 s old gave way to the next reading, however late. That was the question's own, which so seemed to have had no delay. | A question's delay is judged by the quickest echo of all. We also waited until two had agreed, which [missed trains](n-early-question-is-dropped.md). Only the log's times use a recent one. |
| A train was logged, the standby died seconds later, and two recorders restarted. The train was latched again. | The last question stays in the note, whose clock went on. In a new era the leader heard it anew, and dated it by that clock. | A note says whether its reading is that of its question, and keeps that one until the question is answered. |
| In one of 1,200 simulated seeds, a repeat was held up until just after the leader had given up on it. | It was counted from that second answer. | Only the first answer counts. |

We had used one echo for two ends that err in opposite ways: a late one is safe for the log, and invents trains here. The quickest echo [had that fault too](n-slow-disks-repeat-trains.md), and is gone.

## Cost

A standby that waits for an answer shows no new reading. A question that was answered before its standby died is not taken up again by a later leader.

## Tests

`a_standby_that_dies_in_a_stall_of_the_recorders_invents_no_train` and the next, and `through_any_faults_of_the_standby_and_the_recorders_a_train_that_both_report_is_latched_once`, in `crates/testing/sim/tests/watches`.
