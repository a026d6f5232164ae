# Tests that were only renamed

These names continued the sentence of the test above them, so a failure said nothing by itself. Only the names
changed. The other files of this folder keep the names that the tests had when they were replaced.

| File, under `crates/` | Old name | New name |
|---|---|---|
| core/protocol/src/commit_time.rs | `neither_one_slow_commit_shows_nor_many_that_just_miss_a_trigger` | `neither_one_slow_commit_nor_many_that_just_miss_a_trigger_show_as_a_slow_disk` |
| core/protocol/src/field/lamp.rs | `a_higher_limit_gives_no_more_time_to_the_value_that_it_has` | `a_higher_age_limit_gives_no_more_time_to_the_value_that_a_lamp_already_shows` |
| core/protocol/src/field/lamp.rs | `without_the_lead_it_writes_only_what_the_device_has_not_acknowledged` | `a_driver_without_the_lead_writes_only_what_the_device_has_not_acknowledged` |
| core/quorum/src/tests/endings/mod.rs | `the_same_holds_with_any_two_upsets` | `a_plan_ends_in_every_zone_or_in_none_after_any_two_upsets` |
| core/quorum/src/tests/endings/mod.rs | `rule_18_unless_a_later_era_has_been_marked` | `rule_18_an_accepted_ending_is_void_once_a_later_era_has_been_marked` |
| core/quorum/src/tests/linked/openings.rs | `nor_do_any_two` | `no_mishaps_to_any_two_messages_change_how_an_opening_ends` |
| core/quorum/src/tests/linked/replacements.rs | `nor_if_the_new_machine_has_a_copy_of_its_disk_and_answers_the_sleeper` | `a_replacement_with_a_copy_of_the_old_machines_disk_loses_nothing_by_answering_a_sleeper` |
| core/quorum/src/tests/linked/replacements.rs | `nor_if_only_its_partner_has_ended_the_write_off` | `a_replacement_loses_nothing_if_only_its_partner_has_ended_the_write_off` |
| core/quorum/src/tests/linked/replacements.rs | `nor_if_its_partner_has_caught_up_on_a_disk_from_before_the_write_off` | `a_replacement_loses_nothing_if_its_partner_has_caught_up_on_a_disk_from_before_the_write_off` |
| core/quorum/src/tests/linked/replacements.rs | `nor_if_only_a_copy_of_its_disk_knows_of_the_write_off` | `a_replacement_loses_nothing_if_only_a_copy_of_its_disk_knows_of_the_write_off` |
| core/quorum/src/tests/linked/replacements.rs | `nor_if_the_other_two_disks_were_read_beside_a_stand_in` | `a_replacement_loses_nothing_if_the_other_two_disks_were_read_beside_a_stand_in` |
| core/quorum/src/tests/linked/replacements.rs | `nor_in_a_storm` | `storms_of_replacements_lose_nothing` |
| core/quorum/src/tests/linked/replacements.rs | `the_new_machine_says_why_it_waits_and_goes_on_if_it_is_the_only_one` | `a_barred_replacement_says_why_it_waits_and_goes_on_once_it_is_declared_the_only_machine` |
| core/quorum/src/tests/linked/replacements.rs | `it_needs_no_such_word_once_other_zones_have_seen_a_recall` | `a_replacement_is_not_barred_once_other_zones_have_seen_a_recall` |
| core/quorum/src/tests/linked/replacements.rs | `nor_once_the_third_is_back_and_its_own_lost_disk_bars_nobody` | `a_replacement_is_not_barred_once_the_third_recorder_is_back_and_a_lost_disk_bars_nobody` |
| core/quorum/src/tests/model/scenarios.rs | `nor_does_the_boot_that_follows_it` | `the_boot_after_a_writer_that_was_put_back_with_its_memory_loses_nothing` |
| core/quorum/src/tests/model/scenarios.rs | `nor_does_a_recorder_that_restarts_beside_it` | `a_recorder_that_restarts_beside_a_writer_that_was_put_back_loses_nothing` |
| core/quorum/src/tests/model/scenarios.rs | `nor_does_one_that_loses_its_disk_beside_it` | `a_recorder_that_loses_its_disk_beside_a_writer_that_was_put_back_loses_nothing` |
| core/quorum/src/tests/model/scenarios.rs | `nor_does_it_under_two_boots` | `a_write_off_and_an_old_disk_lose_nothing_under_two_boots` |
| core/quorum/src/tests/model/scenarios.rs | `nor_if_a_disk_is_put_back_next` | `a_start_beside_one_peer_loses_nothing_if_a_disk_is_put_back_next` |
| core/quorum/src/tests/model/scenarios.rs | `nor_once_the_third_is_back` | `an_old_disk_loses_nothing_once_the_recorder_that_was_written_off_is_back` |
| core/quorum/src/tests/model/scenarios.rs | `nor_if_it_is_killed_and_starts_again` | `two_starts_in_a_row_beside_one_peer_lose_nothing` |
| core/quorum/src/tests/model/scenarios.rs | `nor_if_a_recorder_was_starting_as_it_was_replaced` | `a_machine_that_is_replaced_while_a_recorder_starts_loses_nothing` |
| core/quorum/src/tests/rollback.rs | `recorders_that_serve_before_they_hear_of_it_stop_and_commit_nothing` | `recorders_that_serve_old_disks_stop_and_commit_nothing_once_they_hear_the_writers_claim` |
| core/quorum/src/tests/rollback.rs | `so_does_one_that_is_not_held_against_what_the_recorders_have_settled` | `a_claim_that_is_not_compared_with_what_the_recorders_have_settled_lets_committed_entries_change` |
| core/quorum/src/tests/rollback.rs | `one_that_did_would_lose_entries` | `a_writer_that_adopted_a_log_below_its_claim_would_lose_entries` |
| core/quorum/src/tests/writer.rs | `one_that_ran_on_would_take_old_receipts_for_its_new_entries` | `a_writer_that_ran_on_after_a_rollback_would_take_old_receipts_for_its_new_entries` |
| core/quorum/src/tests/writer.rs | `or_would_wait_for_promises_that_it_has_had` | `a_writer_that_ran_on_after_a_rollback_would_wait_for_promises_that_it_has_had` |
| host/recorder/tests/disk/custody.rs | `so_it_does_once_the_directory_is_moved_or_another_takes_its_place` | `the_very_next_commit_fails_once_the_stores_directory_is_moved_or_replaced` |
| host/recorder/tests/disk/custody.rs | `a_store_with_nothing_to_commit_notices_too` | `a_store_with_nothing_to_commit_notices_an_overwritten_journal` |
| host/recorder/tests/disk/mixes.rs | `nor_do_files_from_before_and_after_it_was_put_back_from_a_backup` | `files_from_before_and_after_a_store_was_put_back_from_a_backup_never_make_a_third_history` |
| host/recorder/tests/disk/replacements.rs | `a_chain_with_a_hole_is_not_adopted_after_a_restart_either` | `a_chain_with_a_hole_is_adopted_neither_before_nor_after_a_restart` |
| lockstep/tests/cluster/copies.rs | `after_an_orderly_stop_such_ticks_are_left_out_unless_a_copy_is_from_the_stop_before` | `after_an_orderly_stop_copies_leave_out_ticks_of_one_disk_unless_a_copy_is_from_the_stop_before` |
| lockstep/tests/cluster/cursors.rs | `so_is_one_whose_history_differs_only_in_the_oldest_tick_that_is_kept_or_in_one_that_is_not` | `a_cursor_is_told_of_a_history_that_differs_only_in_the_oldest_kept_tick_or_in_a_pruned_tick` |
| lockstep/tests/cluster/cursors.rs | `so_is_one_that_watched_a_live_run_from_its_latest_tick_and_through_a_change` | `a_cursor_that_watched_a_live_run_from_its_latest_tick_through_a_change_is_told_of_another_history` |
| lockstep/tests/cluster/cursors.rs | `so_is_one_whose_values_now_have_the_same_bits_and_another_meaning` | `a_cursor_is_told_of_a_history_whose_values_have_the_same_bits_and_another_meaning` |
| lockstep/tests/cluster/cursors.rs | `so_is_one_whose_history_differs_only_before_a_gap_in_its_stream` | `a_cursor_is_told_of_a_history_that_differs_only_before_a_gap_in_its_stream` |
| lockstep/tests/cluster/histories.rs | `so_it_is_by_a_reader_of_the_stopped_hosts_who_has_no_room_to_write` | `a_zone_that_is_put_back_is_named_by_a_reader_of_the_stopped_hosts_who_has_no_room_to_write` |
| lockstep/tests/cluster/histories.rs | `so_is_one_that_goes_back_by_seconds_while_a_recorder_was_paused` | `a_zone_that_goes_back_by_seconds_while_a_recorder_was_paused_is_named` |
| lockstep/tests/cluster/hosts.rs | `so_it_does_for_two_hosts_of_a_zone_at_once` | `replace_revokes_the_old_keys_of_two_hosts_of_a_zone_at_once` |
| lockstep/tests/cluster/readers.rs | `nor_does_a_replay_that_is_still_printing_an_earlier_models_ticks` | `a_replay_that_is_still_printing_an_earlier_models_ticks_outlasts_a_change` |
| lockstep/tests/cluster/retyping.rs | `so_it_does_with_a_floor_inside_an_earlier_plan` | `each_client_gives_every_saved_tick_with_a_floor_inside_an_earlier_plan` |
| lockstep/tests/cluster/rollback.rs | `so_is_one_that_another_user_reads_and_whose_old_disk_is_from_its_last_start` | `a_killed_run_with_a_disk_from_its_last_start_is_read_whole_or_refused_by_another_user` |
| lockstep/tests/field/blocked.rs | `nor_does_a_terminal_that_nobody_reads` | `a_terminal_that_nobody_reads_holds_up_neither_scans_nor_a_drivers_end` |
| lockstep/tests/field/blocked.rs | `it_gets_all_of_the_last_lines_too` | `a_slow_reader_gets_all_of_a_drivers_last_lines` |
| lockstep/tests/field/blocked.rs | `and_the_safe_values_that_still_waited_when_its_instance_led_no_more` | `a_slow_reader_gets_the_safe_values_that_still_waited_when_the_drivers_instance_lost_the_lead` |
| lockstep/tests/field/blocked.rs | `a_reader_that_dies_is_a_failure` | `a_driver_fails_when_the_reader_of_its_output_dies` |
| lockstep/tests/field/blocked.rs | `a_pipe_that_it_shares_stays_a_blocking_one_for_the_others` | `a_pipe_that_a_driver_shares_stays_blocking_for_its_other_writers` |
| lockstep/tests/field/events.rs | `a_takeover_after_a_drivers_end_is_put_down_to_that` | `a_takeover_after_a_drivers_end_has_that_end_as_its_cause` |
| lockstep/tests/field/lacks.rs | `a_driver_is_missed_beside_one_of_over_64_lamps` | `a_dead_driver_is_missed_beside_a_driver_of_over_64_lamps` |
| lockstep/tests/field/lacks.rs | `a_driver_is_missed_beside_one_of_over_255_lamps` | `a_dead_driver_is_missed_beside_a_driver_of_over_255_lamps` |
| lockstep/tests/field/modbus/heads.rs | `a_map_on_which_they_could_be_is_refused` | `a_map_on_which_a_lamp_or_record_could_be_seen_in_parts_is_refused` |
| lockstep/tests/service/additions.rs | `it_never_shares_its_number_with_a_later_host_even_if_its_bundle_was_deleted` | `a_host_that_was_given_up_never_shares_its_number_with_a_later_host_even_if_its_bundle_was_deleted` |
| lockstep/tests/service/additions.rs | `it_keeps_its_bundle_for_the_next_try_and_gets_another_after_a_change` | `a_host_that_was_given_up_keeps_its_bundle_for_the_next_try_and_gets_another_after_a_change` |
| lockstep/tests/service/additions.rs | `so_does_a_copy_with_a_bundle_for_it_that_was_given_up` | `an_old_copy_of_the_bundles_that_has_an_abandoned_bundle_for_a_host_still_manages_that_host` |
| lockstep/tests/service/additions.rs | `an_old_copy_reads_the_gathered_data_with_that_hosts_or_without` | `an_old_copy_of_the_bundles_reads_the_gathered_data_with_or_without_an_added_hosts` |
| lockstep/tests/service/additions.rs | `one_that_was_given_up_and_still_waits_does_not_hide_a_stopped_deployment` | `an_added_host_that_was_given_up_and_still_waits_does_not_hide_a_stopped_deployment` |
| lockstep/tests/service/away.rs | `so_does_one_that_has_yet_to_follow_the_change` | `a_watch_that_has_yet_to_follow_a_change_ends_after_a_stop` |
| lockstep/tests/service/change.rs | `nor_does_it_bring_back_the_options_of_a_start_that_ended_while_it_planned` | `a_change_does_not_bring_back_the_options_of_a_start_that_ended_while_it_planned` |
| lockstep/tests/service/change.rs | `so_does_one_beside_two_that_are_damaged` | `a_true_disk_beside_two_damaged_disks_stays_when_a_runs_other_files_are_put_back` |
| lockstep/tests/service/endings.rs | `so_can_a_deployment_with_no_input_at_the_second_try` | `a_deployment_with_no_input_whose_streams_have_all_ended_is_mended_at_the_second_try` |
| lockstep/tests/service/files/copies.rs | `nor_is_one_whose_data_was_once_moved` | `a_host_with_moved_data_that_misses_the_change_which_gives_it_a_recorder_is_no_lost_disk` |
| lockstep/tests/service/files/copies.rs | `even_if_it_had_a_recorder_before_that` | `a_former_recorders_host_that_misses_the_change_which_gives_it_a_recorder_is_no_lost_disk` |
| lockstep/tests/service/files/copies.rs | `even_beside_a_host_that_it_has_not_greeted_since` | `a_host_that_misses_the_change_which_gives_it_a_recorder_is_no_lost_disk_to_a_host_that_it_has_not_greeted` |
| lockstep/tests/service/files/copies.rs | `even_if_it_fails_only_as_the_plan_is_staged` | `a_host_that_fails_while_the_plan_which_gives_it_a_recorder_is_staged_is_no_lost_disk` |
| lockstep/tests/service/files/copies.rs | `one_that_had_made_its_store_when_it_failed_waits_for_both_peers_too` | `a_new_recorder_whose_host_had_made_its_store_when_it_failed_waits_for_both_peers` |
| lockstep/tests/service/files/copies.rs | `a_host_that_has_missed_such_a_change_serves_beside_a_dead_one` | `a_host_that_has_missed_the_change_which_gives_it_a_recorder_serves_beside_a_dead_host` |
| lockstep/tests/service/files/copies.rs | `but_it_is_once_it_has_served_and_been_wiped_or_put_back` | `a_new_recorders_host_is_a_lost_disk_once_it_has_served_and_been_wiped_or_put_back` |
| lockstep/tests/service/files/copies.rs | `so_do_hosts_whose_data_is_put_back_by_renaming` | `hosts_whose_data_is_put_back_by_renaming_wait_for_a_silent_host_which_may_know_of_a_change` |
| lockstep/tests/service/files/dead_host.rs | `so_is_that_of_a_host_whose_other_zone_is_sound` | `the_data_of_a_host_whose_other_zone_is_sound_can_be_moved_while_a_host_is_dead` |
| lockstep/tests/service/files/dead_host.rs | `so_it_is_while_the_third_is_stopped_too` | `a_hosts_data_can_be_moved_while_one_host_of_its_zone_is_dead_and_the_third_is_stopped` |
| lockstep/tests/service/files/dead_host.rs | `so_is_that_of_two_hosts_while_one_with_no_recorder_is_dead` | `the_data_of_two_hosts_can_be_moved_while_a_host_with_no_recorder_is_dead` |
| lockstep/tests/service/files/dead_host.rs | `so_it_does_beside_an_old_disk_whose_write_off_had_ended_before_the_change` | `a_host_that_is_put_back_waits_beside_an_old_disk_whose_write_off_had_ended_before_the_change` |
| lockstep/tests/service/files/every_file.rs | `nor_does_one_from_an_abandoned_history_of_the_same_plan` | `no_one_file_from_an_abandoned_history_of_the_same_plan_loses_or_changes_a_saved_value` |
| lockstep/tests/service/files/every_file.rs | `nor_does_one_of_a_stopped_deployments_bundles_and_data` | `no_one_file_of_a_stopped_deployments_bundles_and_data_loses_or_changes_a_saved_value` |
| lockstep/tests/service/files/replaced.rs | `nor_does_one_that_wakes_with_its_write_off_beside_a_copy` | `a_replaced_machine_that_wakes_with_its_write_off_beside_a_copy_makes_no_tick_anew` |
| lockstep/tests/service/files/restored.rs | `it_begins_over_that_data_and_repairs_a_host_that_gets_it_back` | `a_restored_deployment_begins_over_data_from_a_later_change_and_repairs_a_host_that_gets_that_data_back` |
| lockstep/tests/service/files/undone.rs | `a_third_that_died_before_the_other_two_never_makes_their_ticks_anew` | `a_recorders_host_that_died_before_the_other_two_never_makes_their_ticks_anew` |
| lockstep/tests/service/files/undone.rs | `a_third_that_was_replaced_after_a_stop_never_makes_saved_ticks_anew` | `a_recorders_host_that_was_replaced_after_a_stop_never_makes_saved_ticks_anew` |
| lockstep/tests/service/files/undone.rs | `nor_are_the_true_disks_of_hosts_whose_other_files_are_put_back` | `the_true_disks_of_hosts_whose_other_files_are_put_back_are_never_set_aside` |
| lockstep/tests/service/files/undone.rs | `nor_is_a_true_disk_beside_two_lost_ones` | `a_true_disk_beside_two_lost_disks_is_never_set_aside` |
| lockstep/tests/service/files/undone.rs | `nor_beside_two_whose_damage_has_yet_to_be_found` | `a_true_disk_beside_two_disks_whose_damage_has_yet_to_be_found_is_never_set_aside` |
| lockstep/tests/service/files/undone.rs | `a_host_that_was_repaired_before_the_undo_stops_nobody_either` | `a_host_that_was_repaired_before_a_change_was_undone_stops_nobody` |
| lockstep/tests/service/files/undone.rs | `one_is_repaired_although_a_neighbour_was_between_two_later_changes` | `a_host_from_an_undone_change_is_repaired_although_a_neighbour_was_between_two_later_changes` |
| lockstep/tests/service/files/undone.rs | `so_is_one_in_each_of_two_zones_that_share_their_hosts` | `a_disk_is_repaired_in_each_of_two_zones_that_share_their_hosts` |
| lockstep/tests/service/full_disk.rs | `so_is_one_whose_recorders_have_no_room_for_each_others_volumes` | `a_killed_run_is_read_although_its_recorders_have_no_room_for_each_others_volumes` |
| lockstep/tests/service/hosts.rs | `nor_do_those_of_a_zone_that_exchanges_no_value_with_another` | `hosts_of_an_unlinked_zone_that_are_put_back_from_before_a_change_never_run_the_old_model_again` |
| lockstep/tests/service/keep.rs | `so_they_do_with_no_further_change` | `plans_below_the_floor_leave_only_their_names_with_no_further_change` |
| lockstep/tests/service/readers.rs | `and_beside_one_that_is_suspended_while_it_opens_the_disks` | `a_run_resumes_beside_a_reader_that_is_suspended_while_it_opens_the_disks` |
| lockstep/tests/service/readers.rs | `and_beside_another_users_that_is_suspended_while_it_copies_them` | `a_run_resumes_beside_another_users_reader_that_is_suspended_while_it_copies_the_disks` |
| lockstep/tests/service/repeated_backup.rs | `but_not_from_another_history` | `a_damaged_backup_is_not_brought_up_to_date_from_another_history` |
| lockstep/tests/service/spares.rs | `nor_does_it_hold_up_a_change_of_model` | `a_spare_input_with_no_reading_does_not_hold_up_a_change_of_model` |
| lockstep/tests/service/spares.rs | `nor_does_a_rehearsal_or_a_backup_end_where_it_does` | `neither_a_rehearsal_nor_a_backup_ends_where_a_spare_input_does` |
| lockstep/tests/service/spares.rs | `even_if_another_input_is_further_behind` | `a_spare_input_holds_up_no_change_although_another_input_is_further_behind` |
| lockstep/tests/service/spares.rs | `old_ticks_go_once_a_change_has_taken_it_out` | `old_ticks_go_once_a_change_has_taken_a_spare_input_out` |
| lockstep/tests/service/spares.rs | `no_state_is_carried_that_needs_such_an_input` | `no_state_is_carried_that_needs_an_input_with_no_reading` |
| lockstep/tests/service/stopping.rs | `so_does_one_from_a_bundle_that_cannot_follow_the_change` | `a_stop_from_a_bundle_that_cannot_follow_the_change_ends_the_host_that_is_added` |
| lockstep/tests/service/watch.rs | `but_not_into_another_history` | `a_watch_that_has_missed_a_stop_does_not_follow_into_another_history` |
| lockstep/tests/service/windows.rs | `nor_of_one_that_a_change_took_up_again_at_the_floor_unless_it_had_ticks_to_read` | `a_cursor_has_lost_nothing_of_a_stream_that_a_change_took_up_again_at_the_floor_unless_it_had_ticks_to_read` |
| lockstep/tests/service/wrong_values.rs | `so_does_one_of_a_plans_last_ticks` | `a_wrong_value_in_a_plans_last_ticks_outlasts_changes_until_it_is_pruned` |
| testing/sim/tests/simulation/cuts.rs | `so_is_one_whose_feeder_is_paused` | `a_leader_whose_feeder_is_paused_is_replaced` |
| testing/sim/tests/simulation/cuts.rs | `the_two_ends_of_a_cut_do_not_keep_moving_together_to_another` | `the_two_ends_of_a_cut_do_not_keep_moving_together_to_another_cut` |
| testing/sim/tests/simulation/lamps.rs | `nor_to_one_whose_driver_has_another_lamp_for_the_stream` | `a_green_is_not_left_to_a_leader_whose_driver_has_another_lamp_for_the_stream` |
| testing/sim/tests/simulation/rollback.rs | `so_does_one_that_goes_back_with_a_recorder` | `a_controller_that_is_rolled_back_together_with_a_recorder_starts_again_from_its_log` |
| testing/sim/tests/simulation/seeds.rs | `the_same_holds_for_seeds_that_once_failed` | `rollbacks_leave_one_history_or_a_named_zone_on_the_seeds_that_once_failed` |
| testing/sim/tests/simulation/zones.rs | `nor_while_the_other_zones_are_cut_off` | `a_zone_that_is_put_back_begins_no_second_history_while_the_other_zones_are_cut_off` |
| testing/sim/tests/simulation/zones.rs | `nor_when_the_other_zones_are_off_and_start_later` | `a_zone_that_is_put_back_begins_no_second_history_when_the_other_zones_are_off_and_start_later` |
| testing/sim/tests/simulation/zones.rs | `nor_when_the_relay_has_passed_values_on_and_committed_nothing` | `a_zone_that_is_put_back_begins_no_second_history_when_its_relay_has_passed_values_on_and_committed_nothing` |
| tools/client/src/ending.rs | `it_takes_two_farewells_that_still_hold_and_no_running_host` | `a_run_is_over_only_after_two_farewells_that_still_hold_and_with_no_running_host` |
| tools/client/src/watch/rereading.rs | `however_many_of_its_ticks_are_gone_every_one_is_compared` | `every_tick_of_a_bookmark_is_compared_however_many_of_its_ticks_are_gone` |
| tools/deploy/src/starts.rs | `it_still_lacks_a_start_of_another_history` | `a_wiped_host_that_has_rejoined_still_lacks_a_start_of_another_history` |
| tools/provision/tests/bundles.rs | `nor_does_one_of_a_bundle_with_no_inventory` | `no_changed_file_of_a_bundle_with_no_inventory_panics_its_reader` |
| tools/service/src/change/mod.rs | `a_zone_with_no_era_does_not_take_the_next_ones` | `a_zone_with_no_era_does_not_take_the_next_zones_era` |
