# K20: A lamp with too little time for a takeover gets only a warning

A model-run review listed it as a weakened check.

## Not fixed

A lamp with 120 to 200 ms to spare is accepted, and named at the start. [Asking for all 200](../modbus-cycle.md) refuses ordinary maps, whose lamps are 169 ms old one hop from their sensors. At the default limit, it would refuse a device of 20 ms above a planned age of 160 ms,
and a gateway with four units above 130. A gateway that is refused after an upgrade serves no lamp at all, where this one drops a lamp for a moment at a slow takeover.

## Two more attempts

Planned ages have since fallen, so we started gateways on the generated railways of 16 controllers, with standbys and the default limit. The warning comes exactly where the refusal would.

| Device | `line`, planned at 132 ms | `junctions`, at 149 |
|---|---|---|
| 20 and 60 ms, two controllers' heads | accepted | accepted |
| The same, four controllers' heads | would be refused: it needs a limit of 522 | needs 539 |
| Four units of 5 and 30 ms | needs 502 | needs 519 |

So the refusal still takes both ordinary devices off both railways. It would spare them only beside their own sensors, at a planned age of 81 ms.

We then took one connection's time out of the margin, to make room. Four simulations failed, two of them random ones in which a sound unit's lamp must be safe in time.

Both devices get the warning on `junctions`, and [dropped no lamp there](../modbus-real-ages.md#measurements) at ordinary takeovers, unless the machine was overloaded. So the refusal would take away maps that work.

## Test

`a_map_whose_lamp_would_fall_at_a_slow_takeover_is_refused_under_a_low_limit_too` in `crates/lockstep/tests/field/modbus` is expected to fail.
