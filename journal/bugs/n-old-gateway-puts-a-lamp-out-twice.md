# New: an old gateway put a lamp out again after the new one had lit it

The project's own `no_train_is_missed_or_invented_and_two_gateways_never_fight` found it in [the one rule for doubted writes](n-lost-writes-that-are-not-doubted.md), and failed in 3 of 5 runs.

Each new epoch doubts the other gateway's writes. A gateway that lost the lead within that doubt, and did not hear of the handover, wrote the safe value once, and again at the doubt's end.

It now owes that second write only for a write of its own, or if it ends, or has no partner. The test then passed 5 of 5.

That leaves one case, by reading, with no test: a gateway is killed with a Green under way, the other's instance takes over, and loses the lead to nobody before the device carries the write out.
