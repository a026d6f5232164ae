# New: a feeder that had never heard its instance took a `set` as if that led

Found by reading, in model-run outside testing.

A `set` goes to the first of two feeders that gives it a ticket. One whose standby had not started, or whose medium was down, gave one too. The request then timed out although the leader
was sound, and stayed in the queue. Had the feeder first heard its instance as a leader, it would have been latched then, after later ones.

A feeder now gives no ticket until it has heard its instance. So a `set` for a controller that has never started "was not set", where it was "not confirmed".

Test: `a_feeder_that_has_never_heard_its_instance_does_not_say_that_it_leads`, in `crates/host/node/tests/sets.rs`.
