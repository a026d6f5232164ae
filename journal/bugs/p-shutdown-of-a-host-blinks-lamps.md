# Regression: a gateway that ended with its host put out the other host's lamps

Found by model-run outside testing, in 5 of 5 shutdowns of one host of a pair. The lamps were out for 10 to 19 ms.

## Cause

Heartbeats come through the gateway's own controllers, which had ended. Its last write was then later than any heartbeat, so [it owed a rescue](p-ending-gateway-keeps-a-dead-ones-green.md).

## Fix

It owes none if the watchdog would still trip in time after that write. That holds for a gateway that ends with its host or just after, if `watchdog_ms` is well below its limit.
Otherwise a deaf gateway cannot tell a living one from a dead one, and takes the safe side. The manual says to end the gateway first.

## Test

`a_gateway_that_ends_with_its_host_leaves_the_others_lamps_to_a_watchdog_that_is_quick_enough` in `crates/host/modbus/tests/simulation`. The test after it shows what is open, and is expected to fail.

## A second look

Take a deaf gateway that has a lamp of its own to put out. If the other gateway is dead, that write prolongs its Green, and a rescue must follow. If the other lives, the rescue is a blink. The release skipped the rescue, which was [the worse bug](p-ending-gateway-keeps-a-dead-ones-green.md).
These were argued, and none was built.

| Option | Verdict |
|---|---|
| Write nothing, and leave its own lamps to the other gateway or the watchdog | It is sound by the invariant. But a gateway would exit with a Green lit and unacknowledged, and a late stream's would outlast the limit. |
| Read its own lamp back, to see whether the other gateway has lit it again | It must write first, and so prolongs a dead gateway's Green until the answer. |
| Let the host wait for its gateways | It helps only if the gateway ends within that wait, and slows every end of a host. |
| Let a host hand its leads over on SIGTERM | It would work, and is what `switch --away` does. The manual now names that. |

[One write for all of a unit's lamps](../modbus-one-write.md) has since removed the cause, and these tests with it.
