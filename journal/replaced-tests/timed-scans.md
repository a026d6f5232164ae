# Tests that timed scans replaced

[The decision](../timed-scans.md) narrowed what a move promises. Every test that writes lines now gives each its time.

| Old | New | What differs |
|---|---|---|
| The unit tests of `moves.rs`, of a pipe's fullness, of a backdated watch and of `Passage` | `a_new_source_counts_just_the_trains_that_begin_once_its_host_is_one`, `a_successor_neither_repeats_nor_loses_a_train_wherever_its_predecessor_has_ended`, `linker/model_check.rs` | They went with their code. Five of them were expected to fail. |
| `a_move_changes_no_pulse`, in the model check | `a_move_that_keeps_a_source_changes_no_pulse`, `a_move_that_keeps_no_source_is_one_break` | The promises are the same. A move of one of two sources is new, also with two trains, with an outage, and in the random histories. |
| `a_held_train_moves_with_its_controller_and_a_clear_track_stays_clear`, `a_train_that_a_standby_has_not_told_its_leader_of_moves_with_its_controller`, `a_move_repeats_no_logged_train_that_a_paused_standby_has_not_reported` | `a_move_that_keeps_no_driver_says_so_and_its_one_substitute_stands_for_a_held_train`, `it_also_stands_for_a_train_that_a_standby_has_not_told_its_leader_of`, the same | **The contract is weaker.** No source stays, so they demand exactly one marked substitute, and the list. `a_pair_moves_in_two_changes_amid_trains_with_each_latched_once` has the exact way. |
| `a_move_while_the_standbys_host_is_down_repeats_no_logged_train` | the same | The source that stays is down, so it demands one break, and no repeat. |
| `a_change_that_wires_an_input_or_renames_one_substitutes_nothing` | `a_change_substitutes_nothing_for_an_input_that_it_wires_and_once_for_one_that_it_renames` | **The contract is weaker** for a rename. |
| `a_train_that_passes_in_the_hold_of_a_move_is_latched` | `a_train_that_passes_in_the_hold_of_a_homes_move_is_latched_once`, and the same for a standby and for a move that keeps no driver | They demand exactly one pulse. |
| Four tests of a train that only the next host's driver has seen, two of one that only a retiring driver has, and `a_move_does_not_wait_for_a_retiring_driver_whose_scans_are_refused` | none | **No longer promised.** A driver is a source only while its plan runs, and `change` waits for none. |
| `a_train_in_a_scan_of_unknown_age_is_latched` | `a_successors_train_is_latched_unless_its_scan_is_from_before_its_predecessors_last` | No scan has an unknown age. |
| `an_old_link_makes_no_other_reading_of_its_report_older`, which was expected to fail | `a_busy_link_whose_linkers_lag_each_other_by_several_trains_latches_each_once` | Links are in no report. |
| `in_a_run_a_link_falls_while_its_output_stalls_and_nothing_else_waits` | the same, and `a_link_rides_through_a_takeover_by_an_instance_whose_linker_has_only_just_started` | It waited for a restarted linker's break. A new linker now vouches by the ticks that it is sent. |
| Two tests of a slow host that retires, in `slow_moves.rs` | the same | They no longer wait for a second attempt, since `change` does not ask that host. |
| Two tests of a catalogue that is mended | the same | The new one has a later time. |
| The judge of `scripts/check-trains` | the same | A host that a move adds is like one that returns from a lapse. A move that keeps no host now *must* have a break. |
