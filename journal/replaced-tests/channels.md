# Tests that two channels have outdated

No test of the project was changed. The new tests are in `crates/lockstep/tests/cluster/faulty_machines.rs`.

| Old | New | What differs |
|---|---|---|
| The outside script `timer_flip.py` | `a_timer_that_runs_at_twice_its_rate_is_found_by_the_channels` | The script goes on reading the memory of a process that has now ended, and fails on that. The test flips the same bit, in both of the timer's copies, and requires the exit and that the streams move again. |
| The outside script `bit_flips.py` | `bad_memory_and_bad_processors_give_no_wrong_value_and_no_lasting_stall`, in `tests/chaos.rs` | The script stops flipping at any alarm, and `faulty_host` now comes after two faults. For many flips, it has to pass over that alarm and `software_fault`. |

The check `no-crash` of `chaos` lets a process whose memory it has damaged end once. It has become stricter for all others: a failed self-check or a hang counts as a crash.

## Verdict of a second model

`bit_flips.py` holds as it is. `timer_flip.py` does fail only because its victim has ended. But it flips one copy of the period at a time, and no test did that.
`a_timer_whose_two_copies_of_the_period_differ_ends_its_node` now does, and the two tests together are as strict as the script. The change to `no-crash` excuses only the damaged process, and only once.
