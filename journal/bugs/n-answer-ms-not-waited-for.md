# New: a write that took less than `answer_ms` left a Green on, or lit it beside a Yellow

Found by model-run outside testing of the fix for [W5](w5-green-outlasts-its-limit.md), which brought in `answer_ms`.

With `answer_ms` 1000, one write of Green took 800 ms, on a device that finishes a request after its connection is reset. A gateway that got SIGTERM meanwhile wrote Red and exited 0, and the Green then came on for good.
A head with its coils apart, whose stream went to Yellow, showed both.

## Cause

`answer_ms` set only the time that a value must have in hand. A write that was given up was doubted for a fixed 250 ms after the reset.

Reading found a second cause. When the doubt ended, only heads of several requests were written anew. A cycle repeats as few as one request, so the others counted as safe on the strength of a write that the late one could have undone.

## Fix

The doubt lasts for `answer_ms`, and at least 250 ms. Then every lamp is written anew, and none counts as acknowledged before that. A gateway that ends tries for twice as long, if that is over 3 s.

[One rule for each head](n-lost-writes-that-are-not-doubted.md) has since replaced that. To keep the connection for `answer_ms` would keep the order, but hold the safe value back behind one that is dead.

## Cost

After such a reset, a head of several requests stays safe for that long, and so long may a gateway take to end. One more round of writes.

## Tests

`and_shows_no_other_value_while_a_connection_that_was_reset_may_still_light_a_coil` in `crates/lockstep/tests/field/modbus/heads.rs`, and
`a_gateway_that_ends_writes_each_lamp_anew_once_no_lost_write_can_be_carried_out` in `lost_writes.rs`. `random.rs` had come to count only the coils that one connection lit, and again counts them all.
