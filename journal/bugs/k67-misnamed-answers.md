# K67: Some wrong answers were misnamed

Found by model-run outside testing. A wrong transaction number was reported as a late answer, and exceptions 5 and 8 had wrong names.

## Cause

The messages had no case for them.

## Fix

Each has its own message.

## Test

`an_answer_that_is_put_off_or_has_a_strange_number_is_named_as_such` in `crates/host/modbus/tests/simulation`.
