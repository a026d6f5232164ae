# K63: `max_requests` counts answers

Found by model-run outside testing. Beside a dead unit, a sound one lost its lease and its lamp.

## Cause

After a time-out, a request went out on a connection that the device had used up.

## Not fixed

We counted what is sent, and the outside script then held. But a silent connection could now be used up before it was found silent, so its sound unit stayed out of the cycle, and in the simulation a Green
lasted 50 ms too long. Putting such a unit back once cost a dying unit's neighbours a second time-out, and Greens were up to 138 ms late. Both are worse than the bug, so we took them out. The margin must first count these connections.

## Test

`requests_that_get_no_answer_count_towards_a_connections_limit` in `crates/host/modbus/tests/simulation` is expected to fail.
