# New: a head showed Red and Green when a change moved it back to an earlier host

Found by model-run outside testing. 0.4.0 has it too.

Twelve heads took a request for each coil. The gateway that lost them wrote Green off and Red on, while the one that regained them did the reverse. Both were on 6 or 7 times in 6 moves, for up to 400 ms.

## Cause and fix

A gateway doubted another's writes at its start and in each new epoch, and an instance with no standby has no epochs. It now does so too when a stream comes back. The other is allowed as long
to put its lamps out as this one would need: one slow answer and two rounds of writes.

That assumes that both gateways learn of the change at about one time. One that is paused through it still writes Red when it wakes, which the other's repeats then turn off.

## Cost

Such a head is dark at that move for about twice `answer_ms`, and two rounds of writes.

Test: `a_head_of_several_requests_is_not_lit_at_once_when_a_change_brings_it_back`, in `crates/lockstep/tests/field/modbus/heads.rs`.
