# New: an old gateway put a lamp out again after the new one had lit it

The project's own `no_train_is_missed_or_invented_and_two_gateways_never_fight` found it in [the one rule for doubted writes](n-lost-writes-that-are-not-doubted.md), and failed in 3 of 5 runs.

Each new epoch doubts the other gateway's writes. A gateway that lost the lead within that doubt, and did not hear of the handover, wrote the safe value once, and again at the doubt's end.

It now owes that second write only for a write of its own, or if it ends, or has no partner. The test then passed 5 of 5.

## Still open

That gave up a case which the one rule had closed, and we wrongly thought that it took a killed gateway. Outside testing showed it with both alive, in 6 of 6 runs: a Green is under way at a `switch`, and then no instance
leads. It stays lit until one does. `so_is_one_from_before_a_switch` is expected to fail.

A gateway cannot tell "nobody leads" from a handover that it has not heard of, so the second write is needed after a true takeover. Not tried: to owe it only if the other instance may have led, and not at every new epoch.
