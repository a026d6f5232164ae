# New: one slow answer made the waits for silent units invent a train

Found by CI on a busy machine, where the test of [many silent units](w11-trains-invented-on-a-sound-unit.md) saw ten substitutes on the sound one.

## Cause

One answer of 45 ms, up to 2 s earlier, made the waits 92, 69, 9 and 5 ms, and a silent unit's turn 51. The sound unit was not read for 243 ms, and substitutes begin at nearly 200.
A mock that delays one answer gives the same waits as CI's messages, with no stall at all.

A sound unit that was given up after 1 ms also waited for a dead one's whole turn, although its answer came at the start of that.

## Fix

The waits after the first end 130 ms after the last answer, or at one and a half times the request's usual time. So does a silent unit's turn, if another has answered in that cycle or has missed only once.
The same case now has a gap of 154 ms and no substitute, also if the sound unit's own answer is 20 ms late.

## Cost

Behind a lost answer, a request that only now and then takes over 40 ms may be given up.

## Not fixed

The first wait is still twice the slowest recent answer. After one of 70 ms there was no substitute, and after one of 95 there were seven. A shorter first wait would give up sound writes that are now and then slow, and put their heads in doubt.

## Tests

`nor_after_a_slow_answer_has_made_the_waits_longer` in `crates/lockstep/tests/field/modbus/silences.rs`. The one after it is expected to fail.

The older test let the silence begin at any unit, which made the gap anything from 78 to 147 ms. It now begins at fixed ones, with the worst that we measured among them.
It also failed at a true stall, where a substitute is right. A second connection now shows whether the gateway or the device stood still. A round with a train and a stall counts neither way,
one with a train and no stall fails, and each case needs a round with no train at all.
