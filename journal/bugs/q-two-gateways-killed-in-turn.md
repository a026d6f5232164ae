# Two gateways that were killed in turn left a Green lit too long

We found it by reading, while fixing [the gateway that ends](p-ending-gateway-keeps-a-dead-ones-green.md). With split leads on one unit, a watchdog of 300 ms and a limit of 500, we killed one gateway as a train entered, and then the other.

| The second is killed after, ms | 60 | 120 | 180 | 210 | 230 | 250 | 270 |
|---|---|---|---|---|---|---|---|
| Green before the fix, ms | 355 | 404 | 461 | 499 | 523 | 534 | 560 |
| After it | 361 | 387 | 372 | 382 | 373 | 385 | 385 |

## Cause

A gateway fed the watchdog throughout its wait for the rescue, on the strength of a write that it had yet to make. That wait grows with the limit, so no setting was safe.

## Fix

While the other's heartbeat is overdue, a gateway's writes to that unit wait. One that cannot wait begins the rescue. [The decision](../modbus-second-death.md) has the options, and why the rescue stays.

## Cost

While the other gateway is unheard, a new value can wait for about 150 ms at the default settings, and for a second at most. It stays within its age limit.

## Tests

In `crates/host/modbus/tests/simulation`: `two_gateways_that_are_killed_in_turn_leave_no_lamp_lit_too_long_if_the_watchdog_leaves_time`, and the five after it.
With real processes: `a_gateway_stops_feeding_a_watchdog_while_that_can_still_put_a_dead_gateways_lamp_out_in_time`.

## What is left

The promise is exact only if the limit covers the planned age, the watchdog, the requests, one answer and 120 ms. The map above lacks 31 ms of that, and passed because its values were younger than planned. A gateway names such a lamp at its start.
`two_gateways_that_are_killed_in_turn_leave_no_lamp_lit_too_long_whatever_the_watchdog` is expected to fail. No design can pass it, so its map would have to be refused, and with it the ordinary ones.
A rule that goes by real ages [was built too](../modbus-second-death.md#real-ages), and blinked the lamps of an ordinary railway with no fault.

[One write for all of a unit's lamps](../modbus-one-write.md) has since removed the cause, and these tests with it.
