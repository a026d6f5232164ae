# Two gateways wrote one lamp in turn

It is open.

- **How it showed.** `no_train_is_missed_or_invented_and_two_gateways_never_fight` failed in 2 of 16 runs on an overloaded machine. Two gateways changed one lamp in turn, once at least eight times within 200 ms. The records were not kept.
- **Likely cause, by reading only.** In the fixed cycle, a gateway writes its lamps in every cycle. Until a deposed leader learns of the takeover, both gateways write, and their values may differ.
- **Not tried.** A shared lamp could rest for a lease between repeats of one value. That changes how its watchdog is fed, so the deadlines must be worked out again.
- **Test.** That test is unchanged, so it can fail again. No test provokes the fight at will.
