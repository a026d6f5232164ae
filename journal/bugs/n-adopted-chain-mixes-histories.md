# New: closing a gap in one log could take another history's values in a second

A lead of model-run outside testing, from reading. A test of two stores then showed it. We did not show it on real processes.

A store with a gap takes any chain that leads into its logs. Where its own chain was further in a log, it had no digest at the offered cut, and checked nothing. It then put its own later
ticks behind the offered ones. With a disk from an abandoned history in which the first log is the same, the second got that history's values.

It now compares the values of those logs, from where the chains part, and gives up an offer that differs or cannot be read. To wait for a chain that is further in every log would
be simpler, but in a stopped zone none comes.

Test: `a_gap_in_one_log_is_not_closed_by_a_chain_that_has_another_history_of_a_second`, in `recorder/tests/disk/chains.rs`.
