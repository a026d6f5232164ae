# K52: A late answer reached the other gateway, and invented a train

Found by model-run outside testing. With a pair on one serial line, 18 of 60 late answers were believed.

## Cause

Only the gateway whose request had timed out knew that a late answer might come.

## Fix

With a gateway on each host, a read that has a twin of the same unit, table and length is made again when its answer has changed. Such reads count twice in the deadlines.

We argued three other ways. Refusing twins is exact, but would refuse any plain device with two input modules apart, and leave no remedy. Reading more addresses would touch what is not mapped. Watching for a slow
answer fails where `answer_ms` includes the serial gateway's time-out, as the manual advises. Waiting for two equal answers would starve a noisy register, so of two that differ the gateway takes the more likely.

What is left: two late answers in a row, or one just as the inputs change, can still be believed. The known issues say so.

## Test

`a_late_answer_to_the_other_gateway_is_not_believed_and_costs_no_lease` in `crates/host/modbus/tests/simulation`, and `with_a_gateway_on_each_host_a_changed_answer_that_could_be_another_reads_is_asked_for_again` in `crates/lockstep/tests/field/modbus`.
