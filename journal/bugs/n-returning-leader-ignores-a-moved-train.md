# New: a leader that had missed a move ignored the trains that its new standby was given

Found by model-run outside testing. The home was stopped, and the standby held trains when a change moved it. The home started right after the switch, and led. None of them was latched.

A train that a move hands over had no time, so the standby asked of it as one that is older than any. That relied on the leader's having been handed it too.

It now has the time of the host's mark. A leader that is handed it too raises it after every mark, and so does not latch it twice. We know of no cost.

`a_new_standby_passes_a_train_on_to_a_leader_that_has_missed_the_move`, in `crates/lockstep/tests/field/slow_moves.rs`, failed before.
