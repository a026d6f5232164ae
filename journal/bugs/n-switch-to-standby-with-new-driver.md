# New: `switch` to a standby with a new driver gave the lead away and back

Found by model-run outside testing during the fixes. Its account was lost, and this is the one way that we could make it happen.

A new driver raises a gap, which the leader answers once all that it holds is committed. In a stall that may not happen. The standby then took the lead, and gave it back rather than
latch its gap, so `switch` failed after two takeovers, or saw it lead for a moment.

An instance now reports whether it holds a gap. `switch` waits up to 5 s for that to end, and otherwise hands nothing over and says why.

Test: `a_standby_with_a_new_driver_says_so_for_as_long_as_it_would_give_the_lead_back`, in `crates/testing/sim/tests/watches`. It shows the report and the return.
`a_rebooted_standby_gets_the_lead_only_once_the_train_that_it_has_missed_is_logged`, in `crates/lockstep/tests/field/switches.rs`, has the refusal on real hosts. It then checks that the standby leads, and that the only train is latched once.
