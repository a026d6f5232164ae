# K63: `max_requests` counts answers

Found by model-run outside testing. Beside a dead unit, a sound one lost its lease and its lamp.

## Cause

After a time-out, a request went out on a connection that the device had used up.

## Fix

The gateway counts what it sends. It replaces a connection early, while a request is left for each other unit, so a silent connection is found out before it is used up. The deadlines count those connections.
If `max_requests` is below the number of units, each request has a connection of its own, and the margin has two more cycles for a unit that a silent one has cost an answer.

## What failed

Merely counting what is sent let a silent connection be used up before it was found silent. Its sound unit stayed out of the cycle, and in the simulation a Green lasted 50 ms too long. Putting such a unit back once cost a dying unit's
neighbours a second time-out, and Greens were up to 138 ms late. One more cycle in the margin for short connections left a Green 19 ms late: the spare slot writes only one block.

## Test

`requests_that_get_no_answer_count_towards_a_connections_limit` in `crates/host/modbus/tests/simulation`. Every simulated trial now checks the limit, and 4,000 seeds of the random ones pass.
