# New: one slow answer made the waits for silent units invent a train

Found by CI on a busy machine, where the test of [many silent units](w11-trains-invented-on-a-sound-unit.md) saw ten substitutes on the sound one.

## Cause

One answer of 45 ms, up to 2 s earlier, made the waits 92, 69, 9 and 5 ms, and a silent unit's turn 51. The sound unit was not read for 243 ms, and substitutes begin at nearly 200.
A mock that delays one answer gives the same waits as CI's messages, with no stall at all.

A sound unit that is given up after 1 ms also waits for a dead one's whole turn, although its answer comes at the start of that.

## Not fixed

We ended all waits but the first 130 ms after the last answer, or at one and a half times the request's usual time. That gave a gap of 154 ms and no substitute.

Model-run outside testing showed that the short waits fill a serial gateway's queue during one hold-up of 900 ms. A Green went off after 1,599 ms, with a limit of 1500. That is worse than a false train, so we took it out.

## Tests

`nor_after_a_slow_answer_has_made_the_waits_longer` in `crates/lockstep/tests/field/modbus/silences.rs` is expected to fail.

The test before it let the silence begin at any unit, which made the gap anything from 78 to 147 ms. It now begins at fixed ones.
A stall of the machine failed it too, by this bug or by a true break in the watch. A second connection now shows whether the gateway or the device stood still. A round with a train and a stall counts neither way,
and one with a train and no stall fails. Four cases each need a round with no train at all. That of the longest gap has one round, which a stall may spoil.

## Closed

The mechanism and the tests above were replaced by [the fixed cycle](../modbus-cycle.md). No wait depends on earlier answers. One dead unit costs the others nothing. Many that die together cost a time-out each, and so may cost a substitute, which is now a stated limit. Test: `units_that_die_together_cost_a_sound_one_only_one_time_out_each_even_after_a_slow_answer` in `crates/host/modbus/tests/simulation`.
