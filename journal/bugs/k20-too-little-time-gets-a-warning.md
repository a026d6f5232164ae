# K20: A lamp with too little time for a takeover gets only a warning

A model-run review listed it as a weakened check.

## Not fixed

A lamp with 120 to 200 ms to spare is accepted, and named at the start. [Asking for all 200](../modbus-cycle.md) refuses ordinary maps, whose lamps are 169 ms old one hop from their sensors. At the default limit, it would refuse a device of 20 ms above a planned age of 160 ms,
and a gateway with four units above 130. A gateway that is refused after an upgrade serves no lamp at all, where this one drops a lamp for a moment at a slow takeover. We made no new attempt.

## Test

`a_map_whose_lamp_would_fall_at_a_slow_takeover_is_refused` in `crates/lockstep/tests/field/modbus` is expected to fail.
