# New: Modbus writes that were lost and not doubted

Found by model-run outside testing of [the fix that doubts a lost write](n-answer-ms-not-waited-for.md).

In each, the device carries out a write of Green some 200 ms late, or 900 with a larger `answer_ms`, and after a later write. Green then shows beside Yellow, or stays on after the gateway has exited 0.

| When | Cause | In 0.4.0 |
|---|---|---|
| The connection is dropped after the write has gone out | `exchange` connects again without `close`, which alone begins a doubt. | yes |
| The write is given up for another unit's sake, on a device that serves one connection's requests side by side | Any later answer clears the write's time. | yes |
| The lamp is handed over, and both gateways are ended | A head with no aim counts as done, although the link is in doubt. | it has no `answer_ms` |
| The gateway is killed and started again at once | A new link begins with no doubt. | yes |

Beside these, a paired gateway repeated the early safe value of a record, if one field's live value was its safe one. That was decided for each field, and is now for the whole record.

## Fix

One rule, in `crates/host/modbus/src/doubts.rs`, replaces the doubt of the whole connection. Each head keeps the values of the writes that got no answer of their own, until those have left the socket and `answer_ms` has passed.
It begins with a doubt of any value, when the gateway starts and when its instance takes the lead. While a doubt could undo the head's value, it lights no coil if it takes several requests, and its gateway does not end.
When the doubt is over, it is written anew.

That covers two cases that reading found: a lost write of *Red*, which came on beside a later Yellow, and a lost Green beside the Red that followed it, which was [open](w4-heads-between-two-writes.md).

## What was weighed

- A doubt of the whole connection never ends beside a dead unit. One time for each head never ends on a unit that keeps losing the new value's writes. So there is one for each value.
- The old gateway could write Red once its doubt is over, but that blinks the lamp, and fails if it was killed. So the doubt goes to the new leader. A gateway that is not known to lead gives the safe value in place of a second try, which could come after that doubt.
- Reporting a lamp as written only after the doubt would delay each handover by 500 ms, and blink it. A safe value now stays due although it has been reported.
- A late answer does not end a doubt, since a serial gateway may have mixed it up.

## Two faults of the fix

Model-run outside testing found both. No release has them.

| Seen | Cause | Now |
|---|---|---|
| A late Green stayed for 350 ms, and past its limit | A gateway that was ending, or did not lead, wrote Red once and again only when the doubt was over. | It repeats that throughout. One that does not lead does so only for its own lost writes, or it would fight the next leader after two quick takeovers. |
| Trains were invented on a device that closes each connection | Every head with a lost write was repeated in every cycle. | They get every other turn of the time that repeats have. |

## Cost

A head of several requests is dark for up to `answer_ms` and 250 ms, if its value changes after a lost write, and for `answer_ms` at a gateway's start. One more round of writes follows each start and takeover, and a gateway that is ended just then waits for it.

## Tests

`crates/lockstep/tests/field/modbus/lost_writes.rs`, `nor_is_a_record_of_which_one_field_was_safe_already` in `pairs.rs`, and `nor_if_writes_are_carried_out_late_and_gateways_are_killed` in `random.rs`.
