# Tests that counting trains replaced

| Old | New | What differs |
|---|---|---|
| `a_train_outlives_a_host_that_could_tell_nobody_of_it` (impossible) | `a_host_that_loses_power_unheard_takes_with_it_only_a_train_that_no_other_driver_saw` | It tests what holds. |
| `a_train_that_a_paused_driver_reports_late_is_not_taken_for_an_earlier_one`, `nor_is_it_repeated_if_it_is_that_one` | `a_train_that_a_paused_driver_reports_late_is_not_repeated` | The two demanded 2 trains and 1 of the same history. It now demands 1, on all seeds of the first. |
| `a_train_that_the_standby_tells_of_late_is_not_taken_for_an_earlier_one` | the same | **Weaker in half of its cases.** Where each driver saw only one of the two trains, it now expects 1, which is a stated limit. |
| `a_standby_whose_driver_lives_takes_over_before_anything_is_substituted` | the same | **Weaker on slow networks.** The new driver overlaps the old by one more round trip. |
| `a_host_that_stands_still_with_its_driver_invents_no_train` | `a_host_that_stands_still_with_its_driver_has_a_break_only_after_500_ms_with_no_standby` | A stall of 5 s with no standby must now give one break. |
| `a_silence_is_a_break_also_while_no_instance_runs` | the same | A stall of 3 s must give a break, and a new case of 450 ms none. |
| `nor_does_it_for_a_standby_whose_clock_has_stood_still_meanwhile` | `a_standby_whose_clock_has_stood_still_does_not_take_its_next_train_for_one_that_it_missed` | The quiet track must have a break too, since nobody watched it. |
| `a_standby_whose_watch_is_broken_too_latches_the_break_when_it_takes_over` | the same | The standby is cut off from the leader, who would otherwise mark its new driver in the stall. The next row tests that. |
| `a_standby_with_a_new_driver_says_so_for_as_long_as_it_would_give_the_lead_back` | `a_standby_with_a_new_driver_takes_the_lead_in_a_stall_and_latches_the_train_that_it_missed` | It keeps the lead, with the same trains. |
| `a_rebooted_standby_gets_the_lead_only_once_the_train_that_it_has_missed_is_logged` | `a_rebooted_standby_gets_the_lead_in_a_stall_and_latches_the_train_that_it_has_missed` | `switch` must succeed where it had to refuse, with the same trains. |
| `a_moves_receipt_hides_no_train_that_only_the_standbys_driver_reports` | `a_train_that_only_one_driver_reports_is_latched_once`, and the moves of the model check | There is no receipt to inject. |
| `a_resume_repeats_no_train_from_an_instances_absence_and_loses_none` | the same | It no longer says who leads, since nobody hands over for a doubted train. |
| tests that cut an instance off from the recorders to hold back its word | the same | They cut it off from the other instance too. |
| tests that allowed fewer than 2 trains, or any number after a gap | the same, or renamed below | They demand exactly 1. |
| `or_one_that_only_the_old_homes_driver_reports_after_the_survey` | `a_train_that_only_the_old_homes_driver_sees_after_its_ledger_is_read_is_latched` | The moment is after the round that the carried ledger rests on. The decision itself is a stated limit. |
| `so_it_does_if_the_one_that_is_to_latch_it_is` | `a_train_moves_although_the_host_that_is_to_latch_it_is_slow` | It no longer waits for a second attempt, since none is needed. |
| `one_that_dies_costs_each_input_no_more_than_a_tick`, `nor_does_one_that_dies` | `a_standbys_host_that_dies_as_the_standby_leaves_it_invents_no_train` | No tick is allowed. `a_move_from_a_dead_host_with_no_standby_shows_one_break_on_each_input` has the impossible half. |
| tests of trains on a move's new host | the same | An attempt that is given up no longer excuses a miss. `see_train` waits until the driver has scanned the input once. |
| `chaos`'s `not-invented` | the same | A repeat near a fault is no longer excused, and nor is a train after a lapse that is too short to break a watch. |
| the script `moved_controller_misses_trains --stalled` | `a_held_train_moves_with_its_controller_and_a_clear_track_stays_clear` | The script gives up if its change takes over 12 s: every track has then had its train, and all rise at one tick, which it takes for a break. With ten tracks left empty, three changes of 16 to 18 s on a busy machine latched all 390 trains, and nothing on those ten. |

The simulator's `watches/dates.rs` is now `takeovers.rs`, and `questions.rs` is `reports.rs`. Unit tests of alarms, questions, clocks and surveys went with their code.

## Only renamed

| Old | New |
|---|---|
| `nor_does_one_that_was_away_for_minutes_before_it` | `a_standby_that_was_away_for_minutes_repeats_no_logged_train` |
| `a_train_that_has_waited_for_its_tick_needs_no_exact_clock_to_be_found_in_the_log` | `a_train_that_has_waited_for_its_tick_is_not_repeated_by_a_standby_that_was_away` |
| `so_does_one_after_which_the_old_leader_tells_of_a_train_that_only_it_has_seen` | `a_train_that_only_a_deposed_leader_has_seen_is_latched_once` |
| `so_does_a_stop_that_ends_the_ports` | `a_stop_that_ends_the_ports_at_any_moment_of_a_trains_commit_latches_it_once` |
| `so_is_one_that_has_left_by_then` | `a_train_that_has_left_before_a_late_driver_reports_it_is_latched_once` |
| `a_standby_that_never_stops_asking_still_shows_its_clock` | `a_flapping_input_makes_no_takeover_repeat_another_inputs_train` |
| `a_standby_that_has_just_restarted_does_not_date_a_train_back_to_a_logged_one` | `a_standby_that_has_just_restarted_does_not_take_a_train_for_a_logged_one` |
| `so_is_one_that_the_standby_tells_of_in_a_stall_or_long_after` | `a_train_that_the_standby_tells_of_in_a_stall_or_long_after_is_latched_once` |
| `once_it_is_logged_no_takeover_repeats_it` | `no_takeover_repeats_a_logged_train_that_only_the_leaders_driver_saw` |
| `drivers_that_disagree_all_over_a_large_controller_cost_one_round_trip_a_group` | `drivers_that_disagree_all_over_a_large_controller_lose_no_train_and_repeat_none` |
| `so_it_does_if_the_leader_restarts_then_and_no_later_boot_repeats_it` | `a_dead_standbys_last_train_is_latched_once_however_often_the_leader_restarts` |
| `so_it_does_if_the_standbys_next_boot_takes_the_question_out_of_its_note` | `a_standbys_last_train_outlives_its_next_boot` |
| `a_question_that_is_held_up_invents_none_although_the_standby_never_repeats_it` | `a_standby_that_dies_in_a_stall_of_the_recorders_invents_no_train` |
| `nor_does_a_dead_standbys_last_one_in_a_new_era` | `a_dead_standbys_last_report_invents_no_train_in_a_new_era` |
| `disks_that_delay_no_two_notes_in_a_row_alike_repeat_no_train` | `disks_of_many_speeds_repeat_no_train` |
| `nor_do_they_repeat_one_if_the_standby_never_stops_asking` | `slow_disks_repeat_none_of_a_steady_stream_of_trains` |
| `nor_does_one_whose_home_has_lost_power_and_it_keeps_the_standbys_train` | `a_new_era_whose_home_has_lost_power_keeps_the_standbys_train_and_substitutes_nothing` |
| `a_dead_standby_is_waited_for_only_once` | `a_dead_standby_holds_up_no_substitute` |
| `nor_does_one_whose_clock_the_leader_has_not_heard` | `an_instance_that_the_leader_has_never_heard_repeats_no_train_at_a_quick_resume` |
| `so_is_a_scan_of_inputs_that_no_equation_joins` | `a_scan_of_inputs_that_no_equation_joins_is_whole_again_after_an_outage` |
| `nor_does_a_stall_of_180_ms_hand_the_lead_to_a_standby_that_has_no_driver` | `a_stall_of_180_ms_does_not_hand_the_lead_to_a_standby_that_has_no_driver` |
| `so_it_does_to_the_host_of_a_standby_whose_driver_has_missed_it` | `a_held_train_moves_to_the_host_of_a_standby_whose_driver_has_missed_it` |
| `so_does_one_that_a_standby_has_not_told_its_leader_of` | `a_train_that_a_standby_has_not_told_its_leader_of_moves_with_its_controller` |
| `a_move_repeats_no_logged_train_for_which_the_standby_has_no_receipt` | `a_move_repeats_no_logged_train_that_a_paused_standby_has_not_reported` |
| `nor_does_one_to_that_standbys_host` | `a_move_to_a_paused_standbys_host_repeats_no_logged_train` |
| `nor_does_one_while_that_host_is_down` | `a_move_while_the_standbys_host_is_down_repeats_no_logged_train` |
| `so_is_an_earlier_one_that_only_the_next_homes_driver_has_reported` | `a_train_that_only_the_next_homes_driver_has_seen_before_a_move_is_latched` |
| `or_only_the_next_standbys` | `a_train_that_only_the_next_standbys_driver_has_seen_before_a_move_is_latched` |
| `or_if_its_holder_is_silent_for_so_long_that_it_passes_for_dead` | `a_logged_train_moves_from_a_host_that_falls_silent_and_passes_for_dead` |
| `or_if_it_is_silent_from_before_the_change` | `a_logged_train_moves_from_a_host_that_is_silent_from_before_the_change` |

## Independent check

The diffs of the simulator's and the field's tests in the commit that brought in counting were read against this list. Every test that is gone is listed, but for 8 unit tests of deleted code.
Each scenario is kept, and is as strict or stricter, apart from these:

- The two rows that are marked weaker, and the paused driver's row. The late train and the paused driver fall under the design's limit for two trains between two alignments. The longer overlap follows from its rule for alignment.
- `see_train` no longer puts a train in a driver's first scan. The design says that such a scan never counts.
- `a_new_home_that_misses_the_last_steps_repeats_no_logged_train` first demands one pulse, where it demanded one tick.

Nothing needed restoring.
