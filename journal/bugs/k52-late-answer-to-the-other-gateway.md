# K52: A late answer reached the other gateway, and invented a train

Found by model-run outside testing. With a pair on one serial line, 18 of 60 late answers were believed.

## Cause

Only the gateway whose request had timed out knew that a late answer might come.

## Fix

With a gateway on each host, a map in which two reads have the same unit, table and length is refused, unless it says that the device has no late answers. If a change drops inputs so that the remaining reads would be alike, the whole requests are read.
A map that no longer fits, as on a host that missed a change, leaves that unit unread.

The first fix asked again whenever such an answer had changed. Two late answers in a row, or one just as the inputs changed, were still believed. No number of repeats is exact, since each can be a late answer too.
Reading more addresses would touch what is not mapped, and watching for a slow answer fails where `answer_ms` includes the serial gateway's time-out. So we took the repeats out.

It costs a plain device with two input modules apart one more cell in its map, since nothing on the wire tells it from a serial gateway with one unit.

## Test

`with_a_gateway_on_each_host_no_read_is_made_whose_answer_could_be_another_reads` in `crates/lockstep/tests/field/modbus`.
