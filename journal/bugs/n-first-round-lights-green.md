# N: a new Modbus gateway lit more lamps than it could put out in time

Found by model-run outside testing during the fixes.

On a device with 40 single writes of 15 ms, Green lasted 900 ms with a limit of 500. No write had been timed yet, so the first plan had no margin, and the gateway kept to that
plan while it learnt better.

The fix is part of [W5's](w5-green-outlasts-its-limit.md). Each write that lights a lamp is timed, and before the next the gateway checks that all lit lamps can still be put
out. If not, it plans anew. A device that is too slow therefore shows some true Greens for a moment at the start, and then stays safe.

The first test counted the lamps that were lit, and failed with the fix: while the stream is live, each new plan has more time. What matters is when the last one falls.
The test is `a_new_gateway_lights_no_more_lamps_than_it_can_put_out_in_time` in `crates/lockstep/tests/field/modbus/slow_writes.rs`.
