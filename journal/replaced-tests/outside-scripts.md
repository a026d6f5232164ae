# Outside scripts that the redesigns outdated

Model-labelled. This covers the 104 cases of tables W, D and A, on a development build and a machine of 32 cores at a load of 100 to 220. Unchanged, 63 held.
The other 41 were run again through a wrapper that applies only the changelog's upgrade steps. Then 36 held, three could not be set up, and two were broken.
One of those two was broken at the release too, and the other is [a regression](#regressions). Each result is of one run unless it says otherwise. The project's tests were found by name, and not run for this page.

| Step | Why a script needs it | What the wrapper does |
|---|---|---|
| Times | A Modbus map with no times is refused. | It adds an `answer_ms` of 5, a `timeout_ms` of 30 and a `watchdog_ms` of 300. `uneven_writes_late_safe` gets 28, 60 and 2,000. |
| Draft | A `change` that edits state exits 2. | It runs `change` without `--yes`, confirms each drafted row unread, and gives that file as `--carry`. |
| No field | An input that follows `set` and has a safe value is refused. | It adds `--no-field`. |
| Lamps | A piped `lockstep field` beside one instance must say whether it drives lamps. | It adds `--lamps` wherever streams are piped. No script was seen to fail for this alone. |

## Outdated scripts

| Bug | Script | Step | Result with it | Test that keeps its scenario |
|---|---|---|---|---|
| W1 | `damaged_settings_drop_safe_values` | No field | held | `settings_that_are_damaged_or_from_an_earlier_start_drop_no_field_input` |
| W3 | `handover_strands_green`, `stream_65_strands_green`, `listener_strands_green` | Times | held | The three `a_head_is_not_left_to_…` |
| W3 | `new_driver_leaves_green_with_no_leader`, also with `--recorders` | Times | held | `a_gateway_that_starts_while_no_instance_leads_…` |
| W4 | `both_coils_on`, `both_coils_on_at_connect` | Times | **Exit 2.** Their split heads are refused. | `a_head_that_takes_several_writes_is_refused_before_any_with_one_gateway_or_two` |
| W5 | `misfit_unit_starves_others` | Times | held | `a_unit_whose_answers_do_not_fit_keeps_no_other_from_its_train` |
| W5 | `blip_leaves_green` | Times | held | `a_silence_of_150_ms_leaves_no_green_on_for_a_train_or_at_the_end` |
| W5 | `sigterm_leaves_green` | Times | held | `a_gateway_that_ends_tries_until_its_lamps_are_safe_or_else_fails` |
| W5 | `late_write_lights_green` | Times | held | `a_silent_connection_is_reset_before_any_green_in_it_is_too_old` |
| W5 | `uneven_writes_late_safe` | Times | held | `forty_slow_relays_all_fall_in_time_whenever_the_stall_comes` |
| W6 | `two_writers_for_good` | Times | held | `a_repeater_that_is_off_leaves_the_head_with_one_writer` |
| W11 | `dead_unit_invents_trains` | Times | held | `a_unit_that_is_off_from_the_start_…` |
| W11 | `dropped_input_blinds_unit` | Times | held | `an_input_that_a_change_has_dropped_may_read_anything_or_nothing` |
| W15 | `driver_dark_after_run_is_put_back` | Times | held | `a_gateway_lights_its_lamp_at_once_when_its_run_is_put_back` |
| W16 | `dead_device_flaps_leader` | Times | held | `a_gateway_that_waits_for_a_device_still_counts_as_its_lamps_driver` |
| W16 | `many_devices` | Times | held | `a_gateway_raises_its_limit_of_open_files_before_it_opens_them` |
| D1 | `late_host_and_a_death_stall_the_new_plan` | Draft | held | `a_recorder_that_was_too_late_for_the_last_volumes_serves_without_a_host_that_then_dies` |
| D2 | `second_change_stalls_a_zone_with_a_host_down`, also with `--both` | Draft | held | `of_changes_that_overlap_while_a_host_is_down_none_stops_the_streams` |
| D3 | `host_from_undone_change_stops_the_others` | Draft | held | `a_host_from_a_change_that_was_undone_stops_nobody_and_is_repaired` |
| D3 | `undone_change_spreads_from_one_disk`, `disk_from_undone_change_is_not_repaired` | Draft | held | `a_recorders_disk_from_a_change_that_was_undone_is_set_aside_and_repaired` |
| D3 | `two_disks_from_before_a_change` | Draft | **Broken**, as at the release. | `two_hosts_or_disks_from_before_a_change_stop_their_zone_until_the_true_ones_are_back`, which asks for no repair |
| D3 | `put_back_host_cannot_find_a_replaced_peer` | Draft | held | **None was found.** The nearest is `a_replacement_follows_a_change_whose_files_name_the_machine_before_it`, which puts no host back. |
| D4 | `replace_after_interrupted_change` | Draft | held | `a_host_is_replaced_from_bundles_that_the_last_change_has_not_reached` |
| D4 | `interrupted_move_loses_the_deployment` | Draft | held | `the_bundles_find_new_machines_although_the_change_to_them_was_killed` |
| D4 | `killed_run_refuses_the_decided_model` | Draft | held | `a_decided_change_is_completed_although_a_disk_is_in_use_at_first` |
| D5 | `first_recorder_down_blocks_every_change`, also with `--local` | Draft | held | `a_change_is_decided_whichever_recorder_is_down_or_paused` |
| D12 | `early_crash_ends_whole_run` | Draft | held | `a_young_node_that_aborts_stays_down_alone_without_restarts` |
| A4 | `damaged_file_silences_checker` | Draft | held | `a_checker_that_cannot_start_is_relieved_although_its_recorder_serves` |
| A9 | `watch_fails_at_change` | Draft | held | `no_reader_fails_because_the_plan_is_changed` |
| A9 | `watch_fails_when_run_is_killed` | Draft | held | `a_watch_of_the_old_plan_sees_the_change_through_and_gives_every_tick` |

Three of the 63 held only because their map or their change was refused, so they are outdated too.

| Bug | Script | Step | Result with it | Test that keeps its scenario |
|---|---|---|---|---|
| W10 | `record_torn_at_request_limit` | Times | held | `a_request_that_is_full_is_cut_before_a_record_and_not_within_it` |
| D6 | `change_holds_a_region_that_is_ahead` | Draft | held, with a gap of 0.3 s | `a_region_that_is_ahead_keeps_moving_while_the_other_catches_up` |
| D6 | The same with `--doomed` | Draft | **Exit 2**, as at the release. It waits for a hold of a second. | `an_attempt_ends_as_soon_as_a_new_era_has_doomed_it` |

## Scripts that exited 2 for another reason

| Bug | Script | Why | Result | Test that keeps its scenario |
|---|---|---|---|---|
| W7 | `train_lost_in_move` | It waits for a pause that a change no longer makes. | **Exit 2**, as at the release. | `a_train_that_passes_in_the_hold_of_a_move_is_latched` |
| W7 | `moved_controller_misses_trains --stalled` | Its 400 trains pass in 12 s, and the change now takes longer. So all can be latched in one tick, which it takes for substitutes. | It held once. A copy that leaves ten tracks without a train held in four runs of four, and those tracks stayed clear. | `a_held_train_moves_with_its_controller_and_a_clear_track_stays_clear` |
| D7 | `large_state_never_starts` | Planning took over 70 s, probably from load. | It held twice, and saved ticks after 25 and 28 s. The release took 17 s. | `an_era_opens_although_summaries_and_counts_take_longer_than_anybody_waits` |
| A4 | `large_checkpoint_stops_checker` | A controller had 12% of its triggers, probably from load. | It held once. The release, run beside it, gave no alarm in time. | `a_checkpoint_is_stored_whatever_its_size` |

## Regressions

The release was an optimised build, and ran at the same time as the development build. The figures are from before any fix.

**A recorder's check of its memory locked its clients out.** A7's `export_times_blinds_recorders` was broken in four runs of five, and in its control. The release held in three of three.
`status` said that the zone had no quorum and that its recorders were starting, while they went on saving ticks, and a `watch` paused for up to 5 s.
The export was not the cause. With 801 streams and no export, 37 of 79 calls of `status` were false, and the median call took 411 ms. On the release, none of 202 was false, and the median was 21 ms.

`check_memory` decoded a whole unsealed log under the mirror's lock, and its pause of 100 ms was counted from the start of the check. Once a check took that long, the next was always due.
Each sealer thread used about 60% of a core, mostly for decoding. `status` calls a recorder that does not answer "starting", as it did at the release.

**A change that goes round a dead host took 13 to 16 s, where the release takes 10 s.** The stalled streams wait for all of it. The first guess was the wait of up to 2 s for new drivers, but a change that moves no field input was as slow.
A trace showed one new wait of 4.06 s, at the point where the second machine prepares its cross-check. That machine reads the logs and calls `run_ahead`, which sleeps for 2 s, while `change` does nothing. Both call `run_ahead` again later.

A7's regression has [a fix](../bugs/n-self-check-blinds-status.md). The slower change round a dead host is open.
