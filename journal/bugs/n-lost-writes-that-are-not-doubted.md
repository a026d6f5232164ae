# New, and open: Modbus writes that are lost and not doubted

Found by model-run outside testing of [the fix that doubts a lost write](n-answer-ms-not-waited-for.md). No fix has been tried. Causes are by reading.

In each, the device carries out a write of Green some 200 ms late, or 900 with a larger `answer_ms`, and after a later write. Green then shows beside Yellow, or stays on after the gateway has exited 0.

| When | Cause | In 0.4.0 |
|---|---|---|
| The connection is dropped after the write has gone out | `exchange` connects again without `close`, which alone begins a doubt. | yes |
| The write is given up for another unit's sake, on a device that serves one connection's requests side by side | Any later answer clears the write's time. | yes |
| The lamp is handed over, and both gateways are ended | A head with no aim counts as done, although the link is in doubt. | it has no `answer_ms` |
| The gateway is killed and started again at once | A new link begins with no doubt. | yes |

One rule would cover them: a write of an unsafe value is in doubt from its sending until its own answer, or `answer_ms`, and a gateway begins and ends by waiting that out.

Beside these, a paired gateway still repeats the early safe value of a record, if one field's live value is its safe one. `has_just_fallen` goes by field.

Tests, all expected to fail: `crates/lockstep/tests/field/outside.rs`.
