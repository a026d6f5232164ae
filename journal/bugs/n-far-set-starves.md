# New: a far `set` never got in while a near client kept setting its input

Found by reading [the tickets](n-late-set-undoes-a-confirmed-one.md), which no release has had. Behind a delay of 300 ms, a `set` then failed for its whole 60 s beside a loop of near ones.

A ticket is void once a later one has been used. A near client takes and uses one within each round trip of a far one.

A client whose ticket was void now asks that its next ticket have precedence, for twice the time that the refusal took. The feeder gives no later ticket until that one is used, or the time is over.
Only the giving of tickets is put off, so the rule for void ones is as it was. To accept the overtaken request instead would be wrong: the feeder cannot tell whether its client has given up.

Cost: other `set`s of that input wait for one round trip of the far client, and at most 3 s if it dies just then. A client with a longer round trip can still be kept out, and says `was not set`.

Test: `a_far_set_gets_in_while_a_near_client_keeps_setting_the_same_input`, in `lockstep/tests/cluster/far.rs`.

## A fault of the first fix

Model-run outside testing found that HTTP `set`s which were given up in a stall then blocked their input for 3 s each. Any refusal earned precedence, also one that came after seconds in the queue,
and the client took its next ticket before it saw that it had been given up. Now only a void ticket earns it, and the client looks first.
Test: `a_refused_request_that_has_been_given_up_takes_no_further_ticket`, in `lockstep/tests/cluster/late_sets.rs`.

[A later design](../commands-now-or-never.md) replaced this fix, and [its tests](../replaced-tests/commands.md).
