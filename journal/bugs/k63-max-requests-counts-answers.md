# K63: `max_requests` counted answers

Found by model-run outside testing. Beside a dead unit, a sound one lost its lease and its lamp.

## Cause

After a time-out, a request went out on a connection that the device had used up.

## Fix

It counts what is sent.

## Test

`requests_that_get_no_answer_count_towards_a_connections_limit` in `crates/host/modbus/tests/simulation`.
