# Every test that 0.7.0 took out or changed

A script compared the Rust tests of `f04df5c6` with those of 0.7.0, by name and by the text of each function. 224 names are gone, 180 tests have another text, and 315 names are new.
A renamed test counts as gone and as new, and a renamed call counts as a change. The list does not see a change to a shared helper, a script or the page's tests.

The other files of this folder give the reasons, and the tests that keep each scenario, often for a whole group at once. Nobody has checked this list against them name by name.
Most that are gone tested [two gateways on one unit](modbus-one-write.md), [guessed times of scans](timed-scans.md) or [guessed causes of events](events.md).

## Gone

- core/protocol/src/field/heartbeat.rs: `the_heartbeat_that_a_dead_instance_has_left_counts_for_nothing`, `a_heartbeat_that_was_held_up_counts_from_about_when_it_was_due`, `an_old_heartbeat_that_comes_again_counts_for_nothing`, `heartbeats_count_again_after_a_silence_of_any_length`
- core/protocol/src/field/lamp.rs: `a_driver_that_loses_a_second_lead_is_still_counted_on`
- core/protocol/src/field/linker/passage.rs: `a_linker_that_has_missed_trains_is_past_each_further_one_once_its_value_is_younger`
- core/protocol/src/field/model_check.rs: `a_move_changes_no_pulse`
- core/protocol/src/field/moves.rs: `a_train_that_some_drivers_miss_during_a_move_is_one_train_to_the_new_source`, `any_three_trains_that_some_drivers_miss_during_a_move_are_three_to_the_new_source`, `two_trains_that_each_old_source_sees_one_of_with_no_rest_between_are_two_to_the_new_source`, `the_trains_of_a_backlog_count_unless_another_source_has_kept_watch`, `the_trains_of_a_backlog_count_beside_a_kept_source_with_no_driver_or_a_dead_one`, `the_trains_of_a_backlog_count_if_others_have_passed_since_an_old_driver_died`, `the_trains_of_a_backlog_count_if_the_kept_driver_dies_after_the_move`, `a_backlog_is_not_repeated_if_the_kept_driver_dies_only_after_both_have_rested`, `the_trains_of_a_backlog_count_after_a_break_during_the_move`, `the_trains_of_a_backlog_count_if_both_old_drivers_count_some_and_then_break`, `the_trains_of_a_backlog_count_if_the_old_hosts_are_dead`, `an_unheard_source_repeats_no_train_that_an_old_one_has_counted_during_the_move`, `a_first_safe_value_repeats_no_train_of_a_standbys_backlog_from_before_the_change`, `a_first_safe_value_loses_no_train_of_a_backlog_unless_the_other_driver_keeps_watch`, `a_lone_new_source_repeats_no_train_of_a_backlog_from_before_the_move`, `a_train_that_only_the_new_source_sees_counts_although_no_rest_is_heard_before_the_next`, `an_old_source_that_has_missed_a_train_shifts_no_mark_whether_or_not_it_has_been_aligned`, `a_train_that_one_old_source_misses_is_not_repeated_while_the_other_scans_too_seldom_to_meet`, `nor_is_it_if_the_slow_source_is_the_first_to_count_the_next_train`, `a_move_is_not_confirmed_if_the_new_source_has_missed_a_train_since_it_was_last_quiet`
- core/protocol/src/field/pulse.rs: `any_of_thirteen_units_or_one_of_many_are_doubted_and_no_other`, `no_doubt_is_lost_among_many_units`, `one_more_unit_than_are_told_apart_can_seem_doubted`
- core/protocol/src/field/reports.rs: `an_old_link_makes_no_other_reading_of_its_report_older`
- core/protocol/src/field/scanner.rs: `a_watch_that_begins_with_the_scan_from_before_a_pause_is_backdated_by_its_backlog`, `a_driver_repeats_no_train_of_its_backlog_that_its_predecessor_has_counted`
- core/protocol/src/punctuality.rs: `a_standby_is_not_punctual_just_after_its_boot_or_for_ten_minutes_after_it_was_a_late_leader`, `one_stall_of_any_length_makes_no_leader_late`, `stalls_in_five_seconds_of_eight_do_and_a_standby_needs_half_a_minute_without_any`
- core/quorum/src/recorder/detector.rs: `late_beats_in_several_seconds_give_every_writer_the_cap_and_an_earlier_alert_for_a_minute`, `a_late_beat_lengthens_the_time_out_up_to_the_cap_until_it_is_forgotten`, `only_a_writer_that_has_been_very_late_itself_gets_its_zones_reprieve`
- core/quorum/src/tests/standby.rs: `where_other_leaders_are_often_late_a_leaders_first_long_stall_costs_no_takeover`, `a_leader_that_resigns_runs_on_for_three_triggers_after_the_other_has_echoed`
- host/cells/tests/ports.rs: `a_lookout_reports_each_write_of_the_node_once_and_none_of_a_driver`
- host/field/src/lines/inbox.rs: `a_line_is_never_taken_for_younger_than_it_is`, `a_line_from_after_a_pause_is_fresh_unless_a_full_pipe_may_have_held_it_up`, `a_pause_inside_a_look_hides_no_full_pipe`, `a_line_that_was_waiting_before_this_process_began_has_expired`
- host/field/src/lines/pipe.rs: `a_short_backlog_in_a_socket_or_terminal_has_held_up_no_writer`, `a_full_socket_or_terminal_may_have_held_up_the_next_line`, `a_look_that_was_paused_itself_trusts_no_room_and_is_full_until_its_end`, `a_pipe_is_full_by_its_places_and_not_by_its_lines`
- host/modbus/src/coding.rs: `a_constructor_that_a_change_adds_has_no_code_and_no_coil`
- host/modbus/tests/simulation/lamps.rs: `the_safe_value_is_repeated_for_as_long_as_another_gateways_write_may_come`, `a_gateway_that_loses_the_lead_puts_all_its_lamps_out_with_one_write_and_frees_the_device`, `a_new_leader_whose_first_value_is_old_leaves_the_lamp_until_that_has_run_out`, `refused_addresses_keep_no_neighbour_lit_and_cost_a_scan_one_write_more`
- host/modbus/tests/simulation/late_values.rs: `a_new_leader_does_not_feed_the_watchdog_for_a_dead_gateways_late_lamp`, `a_unit_whose_lamps_take_one_write_keeps_the_limit_whenever_its_gateway_dies`, `a_unit_keeps_the_limit_although_its_gateway_dies_between_two_writes_that_put_lamps_out`, `a_new_leader_keeps_a_dead_hosts_lamp_lit_until_its_first_value_while_the_watchdog_can_wait`, `a_takeover_that_is_slower_than_the_watchdog_keeps_a_lamp_lit_that_the_new_leader_has_fed`, `a_switch_keeps_a_lamp_lit_whose_first_value_takes_200_ms`, `a_new_leader_does_not_feed_the_watchdog_for_a_late_lamp_of_which_it_has_no_value`, `a_new_leader_that_has_fed_the_watchdog_for_its_own_lamp_does_not_wait_the_longer_for_that`, `a_new_gateway_that_finds_a_stalled_streams_last_value_puts_its_lamp_out_in_time`, `a_new_gateway_does_not_feed_the_watchdog_for_a_lamp_of_which_it_has_no_value`, `a_first_value_that_comes_two_ticks_after_its_neighbours_costs_a_new_gateway_no_lamp`
- host/modbus/tests/simulation/two_gateways.rs: `two_gateways_that_each_lead_some_lamps_of_a_unit_put_none_out`, `a_gateway_that_feeds_the_watchdog_puts_out_a_dead_gateways_lamps_in_time`, `the_lamps_of_a_gateway_that_no_longer_reaches_the_device_are_put_out_in_time`, `a_unit_that_only_one_gateway_reaches_has_the_others_lamp_put_out_and_no_other_unit_does`, `a_unit_that_is_dead_for_both_gateways_costs_the_other_unit_no_lamp`, `a_gateway_that_ends_beside_a_dead_unit_leaves_the_other_hosts_lamp_lit`, `a_gateway_that_ends_just_after_the_other_has_died_first_puts_that_ones_lamps_out`, `two_gateways_that_are_killed_in_turn_leave_no_lamp_lit_too_long_if_the_watchdog_leaves_time`, `the_longest_watchdog_lets_a_second_death_prolong_a_lamp_by_no_more_than_its_gateway_says`, `two_gateways_that_are_killed_in_turn_leave_no_lamp_lit_too_long_whatever_the_watchdog`, `a_word_that_is_missing_for_less_than_a_takeover_costs_no_lamp_whatever_the_trains_do`, `two_gateways_that_have_both_lost_the_device_for_a_moment_do_not_wait_for_each_other`, `a_gateway_that_is_paused_for_any_time_leaves_no_lamp_lit_too_long_and_costs_the_other_none`, `an_output_that_holds_prolongs_no_lamp_of_a_dead_gateway_and_is_never_put_out`, `a_gateway_that_ends_is_soon_gone_and_leaves_a_living_ones_lamps_alone`, `a_gateway_that_ends_with_its_host_leaves_the_others_lamps_to_a_watchdog_that_is_quick_enough`, `a_gateway_that_ends_deaf_leaves_the_other_hosts_lamp_lit_whatever_the_watchdog`, `two_gateways_that_end_together_both_end`, `a_new_gateway_does_not_vouch_for_the_lamps_that_it_has_not_taken_on`, `a_gateway_that_has_long_heard_nothing_of_the_other_still_puts_its_lamps_out_when_it_dies`, `a_gateway_that_is_cut_off_leaves_no_lamp_lit_too_long_whenever_the_other_dies`, `a_gateway_that_is_cut_off_blinks_no_lamp_in_quick_succession_and_falls_silent`, `a_gateway_that_leads_nothing_falls_silent_although_it_hears_nothing`, `a_deposed_leader_that_has_not_been_told_undoes_the_new_leaders_write_once_at_most`, `a_lead_that_comes_straight_back_blinks_the_lamp_once_at_most`, `a_leader_that_is_deposed_before_it_has_a_value_does_not_keep_putting_the_lamp_out`, `a_gateway_that_does_not_lead_rests_between_its_safe_values_even_if_its_stream_has_that_value`, `a_lamp_that_a_deposed_leader_has_left_safe_does_not_fall_again_with_its_neighbour`, `a_rescued_lamp_ends_its_rest_although_its_gateway_begins_to_answer_for_it`
- host/modbus/tests/simulation/units.rs: `thirty_lamps_that_change_at_once_cost_no_lease`
- host/node/src/linker/wire/tests.rs: `a_plan_of_the_last_release_believes_an_area_at_its_listed_hosts_until_it_hears_a_rival`, `nor_does_it_believe_the_listed_hosts_of_an_area_that_the_last_release_has_restored`
- host/node/src/medium/throng.rs: `datagrams_gather_only_while_that_saves_wake_ups`, `no_look_is_later_than_the_refresh`
- host/node/tests/medium/rest.rs: `sleeping_saves_most_refreshes_and_changes_no_sample`, `a_medium_stays_awake_while_more_arrives_than_its_socket_would_hold`
- host/recorder/src/store/sealer.rs: `a_volume_that_is_late_waits_for_no_idle_processor`
- lockstep/tests/cluster/events.rs: `an_outage_that_no_host_has_noted_has_its_saved_length_after_a_change_and_a_prune`
- lockstep/tests/field/links/sources.rs: `a_link_whose_meaning_is_inverted_at_both_ends_is_not_read_in_the_old_way`, `a_link_whose_meaning_is_inverted_only_after_many_ticks_is_not_read_in_the_old_way`, `a_host_with_no_end_of_a_link_listens_for_its_area_too`
- lockstep/tests/field/modbus/changes.rs: `a_change_that_would_break_a_running_gateways_deadlines_is_refused_until_it_is_gone`, `a_lamp_is_kept_safe_while_its_watchdog_is_too_slow_for_the_limit_of_a_resumed_run`, `a_change_that_gives_one_controller_seventeen_units_is_refused_even_after_the_gateways_file_is_lost`, `a_gateway_can_be_started_ahead_of_a_rename_on_one_machine`
- lockstep/tests/field/modbus/crowds.rs: `a_seventeenth_device_is_refused_for_a_controller_with_a_gateway_on_each_host`
- lockstep/tests/field/modbus/deadlines.rs: `an_age_limit_that_leaves_no_time_for_a_slow_request_is_refused`, `a_watchdog_must_leave_time_for_the_scans_of_the_maps_slowest_device`, `another_gateways_slow_scans_count_too_whichever_starts_first`, `a_watchdog_that_leaves_no_room_for_the_ages_after_restarts_is_named`, `the_slow_scans_of_a_gateway_that_has_ended_keep_no_lamp_safe_after_a_change`, `each_lamp_is_judged_by_its_own_planned_age_also_after_a_resume`, `a_cycle_has_a_write_for_each_stretch_that_a_takeover_could_leave_it`, `a_map_whose_lamp_would_fall_at_an_ordinary_takeover_is_refused`, `a_map_whose_lamp_would_fall_at_a_slow_takeover_is_refused`
- lockstep/tests/field/modbus/handovers.rs: `a_head_is_not_left_to_a_host_that_writes_only_its_repeater`, `a_head_is_not_left_to_a_program_that_only_follows_its_stream`, `a_head_is_not_left_to_the_writer_of_the_stream_that_has_the_same_bit`, `a_gateway_that_starts_while_no_instance_leads_puts_out_the_last_ones_green`
- lockstep/tests/field/modbus/heads.rs: `a_head_that_takes_several_writes_is_refused_before_any_with_one_gateway_or_two`
- lockstep/tests/field/modbus/lost_writes.rs: `a_late_green_is_put_out_at_once_although_no_instance_leads`, `a_late_green_from_before_a_switch_is_put_out_although_no_instance_leads`, `a_late_green_from_before_a_switch_is_put_out_by_gateways_that_end_with_no_leader`
- lockstep/tests/field/modbus/mod.rs: `an_address_that_a_device_refuses_is_named_and_holds_up_no_other`
- lockstep/tests/field/modbus/ordinary.rs: `such_a_device_drops_no_lamp_either_when_the_leads_of_its_four_controllers_part`
- lockstep/tests/field/modbus/pairs.rs: `a_gateway_that_cannot_learn_who_leads_writes_red_once_and_falls_silent`, `a_lamp_that_falls_ahead_of_its_time_is_not_written_again_at_once`, `a_record_of_which_one_field_was_safe_already_falls_only_once_too`
- lockstep/tests/field/modbus/random.rs: `two_gateways_refuse_heads_that_take_several_writes_before_they_write_any`
- lockstep/tests/field/modbus/records.rs: `a_record_whose_fields_a_change_has_let_drift_apart_is_safe_and_named`
- lockstep/tests/field/modbus/rivals.rs: `a_second_gateway_may_read_a_unit_with_a_lamp_and_write_another_but_not_write_that_one`, `a_successor_waits_for_its_predecessor_and_then_for_the_watchdog_of_a_lamp_that_it_lacks`, `a_gateway_ahead_of_a_rename_gets_the_unit_and_no_change_brings_the_old_name_back_beside_it`, `a_gateway_that_starts_just_after_anothers_death_lets_the_watchdog_put_out_a_lamp_that_it_lacks`
- lockstep/tests/field/modbus/sound_machines.rs: `a_standbys_gateway_writes_the_safe_value_that_it_has_kept_through_two_changes`
- lockstep/tests/field/modbus/timing.rs: `a_green_never_outlives_its_time_behind_one_request_that_is_suddenly_slow_on_a_serial_line`
- lockstep/tests/field/modbus/units.rs: `addresses_that_are_refused_keep_no_neighbour_from_its_values`, `a_record_is_still_read_whole_once_a_change_has_dropped_a_field_within_it`
- lockstep/tests/field/modbus/watchdogs.rs: `a_lamp_with_no_standby_is_refused_on_a_unit_that_another_host_writes`, `a_change_that_leaves_a_units_lamps_on_two_hosts_is_refused`, `a_dead_gateways_lamp_is_put_out_although_the_other_hosts_map_lacks_it`, `a_dead_gateways_lamp_is_put_out_or_its_watchdog_unfed_although_the_other_host_leads_a_neighbour`, `a_gateway_that_ends_puts_out_the_other_hosts_lamp_only_if_that_ones_gateway_is_dead`, `a_gateway_whose_standby_is_paused_hears_of_the_other_gateway_through_the_controller_that_it_leads`, `a_repeater_that_is_off_blinks_no_lamp_of_a_sound_device`, `twelve_dead_units_blink_no_lamp_of_a_sound_device`, `a_shared_unit_is_refused_if_each_of_its_controllers_has_outputs_on_over_thirteen_units`, `a_gateway_stops_feeding_a_watchdog_while_that_can_still_put_a_dead_gateways_lamp_out_in_time`, `split_leads_come_together_again_on_a_device_that_takes_one_connection`, `a_gateway_that_is_started_ahead_of_a_move_waits_for_its_input_and_then_reads_it`
- lockstep/tests/field/moves.rs: `a_held_train_moves_with_its_controller_and_a_clear_track_stays_clear`, `a_train_that_a_standby_has_not_told_its_leader_of_moves_with_its_controller`, `a_train_that_passes_in_the_hold_of_a_move_is_latched`, `a_train_that_only_the_next_homes_driver_has_seen_before_a_move_is_latched`, `a_train_that_only_the_next_standbys_driver_has_seen_before_a_move_is_latched`, `a_train_that_only_the_old_homes_driver_sees_after_its_ledger_is_read_is_latched`, `a_train_that_waits_in_the_pipe_of_a_paused_driver_that_retires_is_latched`, `a_move_does_not_wait_for_a_retiring_driver_whose_scans_are_refused`
- lockstep/tests/field/slow_moves.rs: `a_train_that_only_the_new_hosts_driver_has_reported_outlasts_an_attempt`, `a_train_that_only_the_new_hosts_driver_has_reported_outlasts_that_hosts_restart`
- lockstep/tests/field/watches.rs: `a_change_that_wires_an_input_or_renames_one_substitutes_nothing`
- lockstep/tests/service/backup.rs: `a_restore_plays_no_backlog_that_an_earlier_release_has_backed_up`
- lockstep/tests/service/repair.rs: `a_repair_refuses_no_age_limit_that_the_railway_runs_with_already`, `a_gateway_that_has_accepted_the_stored_ages_of_links_bars_no_repair`, `a_repair_waits_for_hosts_that_are_out_of_reach_and_leaves_a_wired_controller_to_its_hosts`
- plan/planner/tests/plans/gatherers.rs: `cores_get_levellers_only_where_all_sensors_can_latch_together`
- testing/sim/tests/simulation/cuts.rs: `an_instance_that_is_cut_off_is_not_elected_for_being_punctual`
- testing/sim/tests/simulation/takeover.rs: `a_machine_that_keeps_stalling_gives_way_unless_the_other_has_stalled_too`
- testing/sim/tests/simulation/watches/breaks.rs: `a_train_in_a_scan_of_unknown_age_is_latched`
- tools/monitor/src/events/tests.rs: `a_stall_that_spreads_to_another_host_is_one`, `stalls_with_different_origins_stay_apart_although_they_overlap`, `a_stall_that_lasts_hides_no_later_one_of_another_controller`, `a_stall_that_spreads_slowly_is_one_event`
- tools/monitor/src/events/tests/outages.rs: `both_sides_accounts_of_a_host_that_is_cut_off_are_one_stall`, `a_frozen_host_is_the_cause_of_its_stall`, `of_two_silent_hosts_a_stall_is_put_down_to_that_of_the_awaited_controller`, `a_takeover_from_a_frozen_host_has_that_cause_even_if_a_change_ends_the_old_leader`, `a_stall_behind_a_cut_link_has_that_cause_even_if_it_is_dated_before_the_links_ends`, `two_hosts_that_witness_each_others_stalls_count_no_stream_twice`, `the_stall_of_a_standby_that_stands_down_lasts_until_either_instance_leads`, `an_outage_lasts_through_restarts_of_the_leaders_host`, `neither_a_stop_of_all_hosts_nor_one_that_a_standby_makes_up_for_is_an_outage`, `a_stall_that_a_takeover_ends_has_the_takeovers_cause`, `streams_that_two_boots_of_a_host_saw_stand_still_count_once`, `a_survey_has_an_outages_length_through_a_restart_unless_it_may_lack_a_lead`, `a_lead_that_moves_while_the_recorders_are_away_is_a_takeover`, `such_a_takeover_stays_listed_if_the_old_leaders_host_crashes_later`, `such_a_takeover_is_listed_although_its_instance_takes_over_just_before_or_after`, `the_stall_of_a_host_that_is_late_for_a_change_ends_when_the_new_plan_runs`, `the_notes_alone_have_a_gap_from_a_leaders_standing_down_to_the_next_lead`, `the_notes_alone_have_a_gap_while_the_instances_keep_deposing_each_other`, `a_stall_under_a_new_plan_does_not_begin_with_a_silence_that_is_older`, `a_witness_that_sleeps_through_the_end_of_a_stall_does_not_join_it_to_the_next`, `a_stall_that_several_hosts_have_witnessed_from_different_times_has_one_line`, `a_stall_that_goes_on_after_its_host_is_back_has_one_line`
- tools/monitor/src/events/tests/saved.rs: `an_outage_that_no_host_has_noted_is_listed_with_any_fault_of_its_controller`, `a_note_gives_only_the_cause_where_the_times_are_known`, `a_wait_for_the_recorders_begins_as_noted_since_one_recorder_goes_on_dating_values`, `a_note_from_before_the_known_times_is_not_listed_beside_the_lull_that_covers_it`, `neither_a_stop_of_all_hosts_nor_a_clock_makes_an_outage`, `a_time_with_no_leader_is_a_gap_only_where_the_saved_times_do_not_tell`, `a_clock_that_was_wrong_for_a_moment_leaves_the_times_of_a_later_outage_alone`, `a_clock_that_has_been_put_right_but_for_some_milliseconds_hides_no_later_outage`
- tools/provision/src/repair/tests.rs: `a_relieved_host_is_listed_as_a_spare_only_once_it_is_back`, `a_wired_controller_stays_with_its_hosts_and_keeps_the_alarm_up`, `a_spare_serves_one_dead_host_and_a_host_that_returns_empty_is_a_spare`, `the_rest_after_a_failed_change_doubles`, `only_a_silent_hosts_recorders_and_unwired_instances_move_and_they_stay_apart`
- tools/supervisor/src/cut_pairs.rs: `the_hosts_take_turns_and_a_faulty_one_is_tried_last_and_one_that_lacks_a_driver_never`, `leads_that_come_straight_back_stay_and_a_much_later_tie_is_a_new_one`
- tools/supervisor/src/events/lookout.rs: `an_instance_tells_when_it_runs_after_a_start_and_after_it_has_stood_by`, `a_later_stall_of_another_stream_has_its_own_span_and_names_what_it_waits_for`, `a_stall_is_dated_from_its_start_whether_the_instance_waits_or_has_stopped`, `a_time_in_which_nothing_ran_is_one_stall_whether_or_not_a_look_has_seen_it`, `a_last_report_that_is_found_late_is_a_stall_from_its_own_time`, `a_standstill_before_a_takeover_is_of_the_earlier_term`, `a_boot_that_waits_for_its_log_stalls_only_if_the_instance_has_led_and_is_not_deposed`
- tools/supervisor/src/memory.rs: `ports_that_shared_memory_has_no_room_for_go_to_the_temporary_directory`

## Changed

- core/comparator/src/inbox.rs: `cells_that_grow_byte_by_byte_keep_their_contents_and_need_no_more_memory`
- core/machine/src/tape.rs: `a_chain_at_which_the_steps_stop_is_run_again_from_its_first_link`
- core/port/src/bytes.rs: `numbers_of_every_length_are_written_as_postcard_writes_them_and_come_back`, `a_number_that_is_cut_short_or_too_large_is_refused`
- core/protocol/src/age/slips.rs: `every_freeze_counts_for_earlier_readings_and_none_for_much_later_ones`
- core/protocol/src/field/lamp.rs: `a_green_that_is_too_old_just_after_it_came_is_taken_back_too`
- core/protocol/src/field/linker/trunk.rs: `a_new_linker_that_shows_one_link_of_a_trunk_withdraws_those_that_it_has_not_heard`, `a_link_that_returns_behind_the_others_of_its_trunk_rejoins_them`, `a_link_that_ends_lets_the_others_of_its_trunk_go_on_before_they_expire`, `links_show_one_tick_for_just_as_long_as_their_outputs_share_a_controller`
- core/protocol/src/field/model_check.rs: `the_promises_hold_on_long_random_histories_with_every_fault`
- core/protocol/src/ring.rs: `full_rings_that_share_a_table_keep_their_own_rows`
- core/protocol/src/rows.rs: `a_row_comes_back_whole_or_from_the_one_before_within_its_size_limit`, `the_longest_values_fit_the_limit_and_an_unchanged_group_takes_one_byte`
- core/quorum/src/recorder/detector.rs: `gaps_that_the_plan_expects_teach_nothing`, `a_route_with_planned_waits_has_a_long_time_out_before_any_beat_is_late`, `an_observer_that_stalls_neither_blames_the_writer_nor_forgets_its_silence`, `leaders_that_do_not_last_get_ever_longer_and_keep_only_what_they_need`
- core/quorum/src/tests/decoding.rs: `the_largest_of_everything_fits`
- core/quorum/src/tests/liar.rs: `a_wild_era_closes_nobody`
- core/quorum/src/tests/standby.rs: `a_leader_that_has_stalled_before_may_stall_for_longer_but_not_for_ever`, `a_new_leader_whose_replay_takes_400_ms_keeps_the_lead`, `stalls_that_end_just_after_each_takeover_stop_moving_the_lead_and_a_death_still_moves_it`
- core/quorum/src/writer/standby.rs: `a_standby_does_not_follow_a_recorder_that_has_missed_an_era`
- host/modbus/tests/simulation/lamps.rs: `dead_units_on_a_slow_serial_line_keep_no_other_units_green_on`, `forty_slow_relays_all_fall_in_time_whenever_the_stall_comes`, `a_device_that_stays_far_slower_than_its_map_says_has_its_lamps_kept_safe`, `no_lost_write_lights_a_lamp_after_its_gateway_has_ended`
- host/modbus/tests/simulation/late_values.rs: `a_dead_gateways_lamp_keeps_the_limit_however_late_its_stream_was`, `a_takeover_and_the_late_values_after_it_cost_no_lamp_whatever_the_trains_do`, `a_stream_that_stays_late_or_stalls_costs_only_its_own_lamp_until_it_is_on_time_again`, `a_new_gateway_does_not_feed_the_watchdog_for_a_lamp_that_the_last_one_has_left`
- host/modbus/tests/simulation/random.rs: `one_unit_that_keeps_dying_costs_the_others_no_lease_no_lamp_and_no_watchdog`, `a_sound_units_lamps_are_safe_in_time_although_all_others_die_and_the_connection_drops`, `after_any_faults_all_is_shown_and_read_again_and_a_gateway_that_ends_leaves_all_safe`
- host/modbus/tests/simulation/units.rs: `each_cycle_writes_all_outputs_and_then_reads_all_inputs`, `a_write_that_is_never_answered_keeps_no_other_write_of_its_unit_back`
- host/net/tests/guard.rs: `all_but_the_last_of_a_hosts_machines_are_refused_even_within_one_generation`
- host/node/src/linker/wire/tests.rs: `another_area_stops_hearing_a_host_that_has_been_replaced_or_retired`
- host/node/tests/medium/trust.rs: `a_receipt_for_a_frame_that_was_never_sent_ends_the_keys`, `no_authentic_datagram_however_malformed_makes_a_medium_panic`
- host/node/tests/medium/udp.rs: `media_carry_cells_over_udp_until_the_directory_replaces_their_hosts`
- host/recorder/src/agreement/ballot.rs: `a_value_is_as_old_as_the_older_of_its_two_ages`
- host/recorder/src/store/stopwatch.rs: `a_commit_that_hangs_shows_before_it_ends_and_in_the_mean_after`
- host/recorder/tests/disk/liar.rs: `a_volume_with_true_digests_and_false_contents_is_neither_confirmed_nor_adopted`
- host/recorder/tests/disk/logs.rs: `a_starting_recorder_serves_nothing_and_one_that_cannot_vouch_gives_no_count`, `a_mark_is_served_though_no_later_commit_brings_it_to_the_journal`
- host/recorder/tests/disk/wide.rs: `the_times_of_all_columns_cost_one_pass_over_the_log`
- lockstep/tests/channel_code.rs: `the_channels_share_no_code_that_decides_a_value_and_each_controller_hashes_what_they_run`
- lockstep/tests/cluster/console.rs: `a_change_needs_the_token_and_bad_requests_name_their_cause`
- lockstep/tests/cluster/cursors.rs: `an_id_stays_with_its_stream_when_the_name_becomes_an_arrays`
- lockstep/tests/cluster/events.rs: `all_that_happens_on_one_machine_outlives_a_crash_a_stop_a_backup_and_a_restore`, `a_leader_that_is_cut_off_and_replaced_sees_a_stall_that_is_not_listed`
- lockstep/tests/cluster/small_machine.rs: `nodes_on_one_core_take_real_time_priorities_if_the_kernel_allows_it`
- lockstep/tests/corpus.rs: `random_models_export_what_the_reference_prints_even_where_streams_stop`, `an_unknown_prover_is_refused_with_no_other_in_its_place`
- lockstep/tests/field/blocked.rs: `a_full_stderr_holds_up_neither_scans_nor_a_drivers_end`
- lockstep/tests/field/change.rs: `an_input_leaves_the_field_only_when_that_is_asked_for`, `a_track_that_leaves_the_field_stays_occupied_whether_it_was_read_or_substituted`
- lockstep/tests/field/counts.rs: `a_program_that_never_sleeps_has_its_readings_latched_and_its_trains_counted`, `a_driver_that_has_missed_a_plan_repeats_none_of_its_earlier_trains`
- lockstep/tests/field/lines.rs: `a_refused_scan_after_a_silence_renews_no_reading`
- lockstep/tests/field/links/areas.rs: `while_one_area_is_dead_another_runs_and_changes_and_the_view_shows_both`, `a_link_whose_ends_differ_in_type_falls_alone`, `a_change_may_give_the_name_of_a_linked_output_or_of_its_constructor_to_no_other`
- lockstep/tests/field/links/mod.rs: `in_a_run_a_link_falls_while_its_output_stalls_and_nothing_else_waits`
- lockstep/tests/field/links/sources.rs: `links_whose_outputs_trade_names_are_down_until_both_areas_have_changed_in_either_order`, `an_edit_that_the_outputs_area_has_taken_long_ago_does_not_hold_up_its_reader`, `an_inverted_link_is_refused_behind_a_relaying_area_and_behind_many_delays`
- lockstep/tests/field/modbus/bad_bits.rs: `a_bad_bit_that_turns_the_code_for_red_into_that_for_green_ends_the_gateway_unwritten`
- lockstep/tests/field/modbus/changes.rs: `changes_under_traffic_drop_no_lamp_of_a_device_that_answers_in_20_ms`
- lockstep/tests/field/modbus/crowds.rs: `a_seventeenth_unit_is_refused_and_one_that_finds_no_seat_ends_no_other`, `a_gateway_raises_its_limit_of_open_files_before_it_opens_them`, `a_gateway_that_waits_for_a_device_still_counts_as_its_lamps_driver`
- lockstep/tests/field/modbus/deadlines.rs: `a_map_that_leaves_a_time_open_or_misses_a_deadline_is_refused`, `a_switch_blinks_no_lamp_on_a_device_that_needs_a_wait_after_connecting`
- lockstep/tests/field/modbus/devices.rs: `a_devices_order_and_codes_keep_their_meaning_through_a_change`, `a_devices_limits_are_named_when_met_and_kept_once_mapped`, `the_largest_requests_that_the_specification_allows_are_used_and_none_larger`, `a_device_is_left_alone_for_its_wait_after_connecting`, `a_reply_that_comes_late_on_another_connection_is_never_latched`, `a_device_may_close_each_connection_after_one_answer`, `an_answer_of_another_shape_or_unit_is_never_latched`, `a_silent_unit_is_named_and_taken_back_while_the_others_are_read`
- lockstep/tests/field/modbus/handovers.rs: `a_repeater_that_is_off_leaves_the_head_with_one_writer`, `a_gateway_lights_its_lamp_at_once_when_its_run_is_put_back`
- lockstep/tests/field/modbus/heads.rs: `a_map_on_which_a_lamp_or_record_could_be_seen_in_parts_is_refused`, `a_request_that_is_full_is_cut_before_a_record_and_not_within_it`
- lockstep/tests/field/modbus/holds.rs: `a_point_machine_is_not_written_in_a_stall_or_at_the_end_while_the_lamp_beside_it_falls`, `an_output_that_holds_is_refused_if_it_could_not_be_written_and_else_counts_as_driven`
- lockstep/tests/field/modbus/lost_writes.rs: `a_late_write_from_before_a_switch_leaves_no_green`, `a_green_that_waits_in_this_hosts_kernel_is_spoilt_although_its_gateway_is_paused_or_killed`, `a_killed_gateway_leaves_the_slow_freeing_of_its_memory_to_a_child_that_holds_no_file`
- lockstep/tests/field/modbus/maps.rs: `a_wrong_or_open_map_is_refused_with_its_line`, `a_map_may_have_a_title_notes_and_hexadecimal_numbers`, `a_value_that_does_not_fit_its_register_is_listed_as_a_fall`
- lockstep/tests/field/modbus/mod.rs: `a_device_drives_the_model_and_its_lamps_fall_to_red_at_any_failure`
- lockstep/tests/field/modbus/pairs.rs: `a_green_is_not_left_to_a_leader_whose_gateway_cannot_reach_the_lamp`, `with_a_gateway_on_each_host_no_read_is_made_whose_answer_could_be_another_reads`
- lockstep/tests/field/modbus/panels.rs: `a_replaced_hosts_head_is_kept_from_going_dark_until_the_new_machine_runs`, `the_gateway_of_a_retired_host_falls_silent`, `a_new_leader_puts_out_a_dead_gateways_lamp_for_which_it_has_no_value`
- lockstep/tests/field/modbus/records.rs: `a_record_shows_one_tick_although_one_field_waits_for_a_neighbour`, `a_record_is_written_whole_although_a_field_has_its_safe_value_already`, `a_map_that_parts_the_coils_of_one_field_is_refused`, `a_record_with_a_field_that_could_run_ahead_for_good_is_refused`, `a_flasher_that_keeps_step_is_shown_after_a_stall_that_outlasts_the_age_limit`, `a_record_that_copies_an_input_record_is_shown_only_by_the_gateway_that_reads_all_of_that`
- lockstep/tests/field/modbus/sound_machines.rs: `a_cycle_that_takes_longer_than_a_value_lasts_does_not_end_the_gateway`, `values_that_change_during_each_look_at_a_large_map_do_not_end_the_gateway`
- lockstep/tests/field/modbus/timing.rs: `a_green_never_outlives_its_time_behind_slow_reads`, `no_green_is_written_that_the_watchdog_could_not_put_out_in_time`, `a_device_that_is_too_slow_is_named`, `a_gateway_that_wakes_in_mid_cycle_writes_no_old_green`, `a_gateway_that_can_make_no_timer_says_so_and_reads_on_with_its_lamps_safe`
- lockstep/tests/field/modbus/units.rs: `units_that_come_back_together_are_soon_all_asked_again`, `a_value_that_is_refused_leaves_neither_the_last_one_nor_its_neighbours_lit`, `an_old_answer_that_is_given_the_number_of_the_next_request_is_never_latched`, `an_input_that_a_change_has_dropped_may_read_anything_or_nothing`
- lockstep/tests/field/moves.rs: `a_move_while_the_standbys_host_is_down_repeats_no_logged_train`
- lockstep/tests/field/owners.rs: `an_input_that_a_change_brings_back_is_nobodys`
- lockstep/tests/field/rejoining.rs: `a_catalogue_that_is_put_back_leads_no_driver_astray_and_is_replaced`, `a_damaged_catalogue_is_refused_by_a_new_driver_passed_over_by_a_running_one_and_mended`
- lockstep/tests/field/slow_moves.rs: `a_train_moves_although_the_host_that_holds_it_is_slow`, `a_train_moves_although_the_host_that_is_to_latch_it_is_slow`, `a_logged_train_moves_from_a_host_that_falls_silent_and_passes_for_dead`
- lockstep/tests/field/upgrades.rs: `drivers_join_a_host_that_starts_on_a_full_disk`
- lockstep/tests/field/watches.rs: `a_negative_zero_is_a_train_if_the_safe_value_is_zero`
- lockstep/tests/service/change.rs: `a_driver_a_setter_and_standbys_go_on_through_a_change`
- lockstep/tests/service/hosts.rs: `every_backup_can_be_restored_while_each_zone_in_turn_is_slow`
- lockstep/tests/service/interruptions.rs: `a_change_that_has_read_the_last_starts_options_says_so`
- lockstep/tests/service/odd_requests.rs: `no_bundle_reaches_the_routes_of_hosts_or_changes_the_plan_without_the_authority`
- lockstep/tests/service/repair.rs: `after_a_repair_a_second_host_of_the_zone_dies_and_no_stream_stalls_or_loses_a_tick`, `a_repair_does_not_let_a_stream_go_on_that_has_ended`, `a_repair_fails_on_a_spare_whose_disk_or_ports_it_cannot_use_and_takes_another`, `a_host_that_dies_before_its_zones_first_era_is_repaired`
- lockstep/tests/service/spares.rs: `a_spare_input_with_no_reading_does_not_hold_up_a_change_of_model`
- plan/carry/tests/carry/random/texts.rs: `names_and_order_do_not_matter_in_random_models`
- plan/carry/tests/carry/rehearsal.rs: `a_row_gives_a_set_input_its_value_until_that_is_set_again`
- testing/benchmark/src/lamps.rs: `a_lamp_falls_unless_a_live_value_comes_before_its_last_is_too_old`
- testing/equivalence/tests/equal.rs: `random_models_that_are_split_inside_calls_and_composites_equal_the_reference`
- testing/equivalence/tests/takeover.rs: `a_plan_that_is_given_the_state_goes_on_as_the_reference_does`
- testing/messages/src/tests.rs: `no_message_has_changed_without_a_new_protocol_number`
- testing/sim/tests/simulation/lamps.rs: `the_first_value_that_a_new_leader_saves_lights_the_lamp_however_long_the_time_out_is`
- testing/sim/tests/simulation/reaction.rs: `an_output_is_saved_with_its_controllers_input_and_a_neighbours_output_after_it`
- testing/sim/tests/simulation/thaws.rs: `the_readings_that_wait_in_a_log_keep_their_ages_through_a_takeover`
- testing/small-machines/src/processor.rs: `idle_machines_wait_about_as_often_as_real_ones`, `a_bad_machine_loses_half_its_time_and_stalls_each_second`
- testing/small-machines/tests/deployments.rs: `at_three_sites_values_are_fresh_at_the_full_rate_and_about_as_old_as_planned`
- tools/client/src/watch/cursors.rs: `three_recorders_at_any_pace_give_each_tick_once_and_in_order`, `a_stall_is_reported_once_and_only_a_new_value_ends_it`, `pruned_ticks_are_passed_over_only_before_the_first_value_and_only_if_no_tick_was_asked_for`, `a_stop_comes_once_after_the_last_value`
- tools/client/src/watch/rereading.rs: `a_bookmark_of_the_last_release_is_compared_in_each_type_that_its_stream_has_had`
- tools/deploy/src/directory/stored.rs: `any_flipped_bit_or_cut_is_refused`
- tools/deploy/src/events/logbook.rs: `pages_are_read_by_whole_days`
- tools/deploy/src/plan/ties.rs: `a_new_link_is_tied_at_both_its_ends_but_not_to_a_drivers_inputs`
- tools/monitor/src/diagnosis/tests.rs: `a_shadow_that_differs_and_a_low_disk_raise_alarms`, `streams_under_the_planned_rate_are_blamed_on_what_is_slow`, `a_busy_host_is_not_blamed_for_a_link_or_disks_that_lag_elsewhere`, `controllers_that_stop_triggering_beside_a_late_medium_are_put_down_to_their_host`
- tools/monitor/src/events/tests.rs: `what_a_leader_sees_counts_only_until_it_is_replaced`, `a_fall_that_is_told_twice_counts_once_and_one_with_no_name_counts_too`
- tools/monitor/src/events/tests/clocks.rs: `one_hosts_events_keep_their_order_and_lengths_whatever_its_clock_does`, `a_leap_of_all_clocks_changes_nothing_whichever_boots_live_through_it`
- tools/monitor/src/events/tests/outages.rs: `no_stall_is_put_down_to_a_fault_that_was_over_or_that_a_standby_made_up_for`, `the_stall_of_a_dead_hosts_streams_has_a_start_an_end_and_a_cause_even_without_a_quorum`, `a_recorders_host_that_is_cut_off_invents_no_stall`
- tools/monitor/src/survey/patience.rs: `the_waits_for_servers_that_fall_silent_in_turn_do_not_add_up`, `a_distant_server_gets_the_three_round_trips_of_a_new_connection`
- tools/provision/src/repair/tests.rs: `a_silent_host_is_an_alarm_at_once_and_is_relieved_only_after_the_set_time`, `a_silence_begins_again_after_a_sign_of_life_or_a_pause_of_the_warden`, `one_late_answer_of_another_host_does_not_put_a_repair_off`, `a_warden_that_may_be_cut_off_only_raises_the_alarm_and_counts_afresh_afterwards`, `a_spare_that_is_silent_faulty_or_beside_a_partner_takes_no_recorder`, `nothing_is_repaired_while_a_controller_runs_nowhere`, `a_spare_that_has_made_a_repair_fail_waits_for_the_others`
- tools/service/src/checker/mod.rs: `a_checker_that_works_three_quarters_of_the_time_gets_on_with_any_number_of_zones`
- tools/supervisor/src/events/silences.rs: `a_silence_is_dated_from_its_start_and_outlasts_a_restart_of_the_own_medium`, `a_neighbour_is_not_blamed_for_a_late_start_or_for_a_time_in_which_nobody_listened`
