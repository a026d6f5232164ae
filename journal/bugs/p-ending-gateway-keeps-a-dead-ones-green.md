# A gateway that ended left a dead gateway's Green lit

Found by model-run outside testing. With split leads on one unit, one gateway was killed and the other got SIGTERM 200 ms later. The dead one's Green lasted 600 ms against a limit of 500. Release 0.5.0 does the same.

## Cause

The second gateway had fed the watchdog since the last heartbeat, but waited only for its own lamps. [The fix of K66](k66-ending-gateway-rescues.md) even forbade its rescue, since an ending gateway heard no heartbeats.

## Fix

An ending gateway goes on hearing heartbeats, and K66's exception is gone. It ends only once a heartbeat is later than its last write to the unit, or the rescue is acknowledged. It waits for a second at most before that rescue.
So its end takes about one heartbeat longer, and the rescue's wait longer if both gateways end together.

## Tests

`a_gateway_that_ends_just_after_the_other_has_died_first_puts_that_ones_lamps_out` in `crates/host/modbus/tests/simulation`, and `a_gateway_that_ends_puts_out_the_other_hosts_lamp_only_if_that_ones_gateway_is_dead` in `crates/lockstep/tests/field/modbus`.

## What is left

A second gateway that is killed, and not ended, is [a bug of its own](q-two-gateways-killed-in-turn.md).
