# New: at the defaults, `answer_ms` takes a lamp's time for a takeover

Found by reading, and measured with [W5's fix](w5-green-outlasts-its-limit.md#cost), which caused it. Release 0.4.0 promised that a lamp with 200 ms to spare outlasts a restart or a takeover. A Modbus lamp now falls
270 ms before its limit, and so fell at 3 of 40 takeovers.

## No rule keeps both promises at both defaults

To ride out a takeover, a lamp must be lit at its planned age and 200 ms: 269 ms at the least, and 369 behind a `pre` on a neighbour. To be safe by 500 ms although its safe write takes 250, it must be put out at 230.

| Rule | Why not |
|---|---|
| Refuse every lamp that lacks the time | Both promises would hold, but every map of 0.4.0 would be refused at the default limit, inputs and all. |
| Where the map has no `answer_ms`, take what the limit leaves | One answer of 110 to 250 ms in a stall would let a Green outlast its limit again. That is an incident, and a fall is only a cost. |
| Raise the default limit | It only renames the late Green. |

## What was done

The run's settings keep each output's planned age, and the catalogue gives it to the gateway. That refuses a lamp that could never be lit, and a stated `answer_ms` that would drop a lamp with no fault, or at a takeover if a lower one would not.
Any other lamp that lacks the time is named at the start, with its line, and with the limit or the `answer_ms` that would do. A plan that 0.4.0 made has no ages until its next change, and is judged as if they were 40 ms.

At first it also refused the default `answer_ms` where a lamp's planned age said that it would fall with no fault. That refused the gateways of `chaos --trains`, whose lamps do light: the planned age is only an estimate of the peak.

## Cost

Some maps with an `answer_ms` are refused, which no release has.

## Tests

`crates/lockstep/tests/field/modbus/margins.rs`. What is open: `at_the_defaults_a_lamp_outlasts_a_gap_of_200_ms` in `known_issues.rs` beside it.

## Closed

The mechanism and the tests above were replaced by [the fixed cycle](../modbus-cycle.md). No time has a default any more. A lamp whose planned age and margin leave under 200 ms is still only named at the start. Tests: `ordinary.rs` and `deadlines.rs` in `crates/lockstep/tests/field/modbus`.
