# Regression: a gateway that ended with its host put out the other host's lamps

Found by model-run outside testing, in 5 of 5 shutdowns of one host of a pair. The lamps were out for 10 to 19 ms.

## Cause

Heartbeats come through the gateway's own controllers, which had ended. Its last write was then later than any heartbeat, so [it owed a rescue](p-ending-gateway-keeps-a-dead-ones-green.md).

## Fix

It owes none if the watchdog would still trip in time after that write. That holds for a gateway that ends with its host or just after, if `watchdog_ms` is well below its limit.
Otherwise a deaf gateway cannot tell a living one from a dead one, and takes the safe side. The manual says to end the gateway first.

## Test

`a_gateway_that_ends_with_its_host_leaves_the_others_lamps_to_a_watchdog_that_is_quick_enough` in `crates/host/modbus/tests/simulation`. The test after it shows what is open, and is expected to fail.
