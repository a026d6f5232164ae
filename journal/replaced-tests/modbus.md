# Tests that the fixed Modbus cycle replaced

Old tests were in `crates/lockstep/tests/field/modbus`. *Sim* is `crates/host/modbus/tests/simulation`, where times are exact. A bare file name is in the old folder. Every test that is not
listed is unchanged, but for the times that `timed` adds to its map, and for a name that is now a whole claim.

- *Refused: split* is `a_head_that_takes_several_writes_is_refused_before_any_with_one_gateway_or_two`, with coils apart, single writes, and a unit for each colour.
- *Refused: deadline* is a case of `a_map_that_leaves_a_time_open_or_misses_a_deadline_is_refused`.

## Tests that were expected to fail

| Old | New | What differs |
|---|---|---|
| `nor_do_two_that_die_together`, `nor_does_one_on_a_slow_line` | Sim `dead_units_on_a_slow_serial_line_keep_no_other_units_green_on`; refused: deadline | Time-outs of 3 s under a limit of 5 s are refused. The simulation has the same line under a limit that covers it. |
| `nor_does_one_that_is_all_that_another_gateway_asks` | Sim `a_dead_unit_that_another_gateway_keeps_asking_…`, `a_gateway_whose_only_unit_is_dead_keeps_one_request_on_the_line_at_most` | One test for each of the two gateways. |
| `nor_does_a_dropped_connection_leave_a_green_on_for_that_wait`, `or_if_the_lamp_has_time_for_that_wait` | Sim `a_dropped_or_silent_connection_leaves_no_green_on_…`; refused: deadline | The same waits, under a limit that covers them. |
| `a_green_does_not_outlast_its_time_if_every_request_is_suddenly_slow` | Sim `a_device_that_is_suddenly_slower_than_its_map_says_…` | Impossible. It now checks when the safe value is sent, and that no Green follows. |
| `a_write_that_the_device_has_held_back_lights_no_coil_beside_its_watchdogs` | Refused: split | |
| `many_lamps_that_change_at_once_invent_no_train` | Refused: deadline; sim `thirty_lamps_that_change_at_once_cost_no_lease` | 30 writes of 10 ms are refused, and 30 of 2 ms keep the lease. |
| `nor_after_a_slow_answer_has_made_the_waits_longer` | Sim `units_that_die_together_cost_a_sound_one_only_one_time_out_each_…`, `one_unit_that_keeps_dying_…` | **Weaker by design**: units that die together may cost a substitute. |
| `a_switch_blinks_no_lamp_on_a_device_that_needs_a_wait_after_connecting` | The same name, in `deadlines.rs` | The wait of 3,000 ms is refused, and one of 500 blinks no lamp. |
| `at_the_defaults_a_lamp_outlasts_a_gap_of_200_ms` | Refused: deadline; sim `a_lamp_outlasts_a_gap_of_its_spare_time`; `ordinary.rs` | The times have no defaults. |

## Tests that passed

| Old | New | What differs |
|---|---|---|
| `many_units_that_fall_silent_at_once_invent_no_train_on_another` | Sim `units_that_die_together_…` | **Weaker by design**, as above. |
| `each_lamp_is_judged_by_its_own_planned_age_also_after_a_resume` | The same name | **Weaker**: a lamp that lacks only the time for a slow takeover is named, where a stated `answer_ms` was refused. See [the decision](../modbus-cycle.md#refusing-for-a-takeover). |
| `a_lamp_that_falls_ahead_of_its_time_is_not_written_again_at_once`, and the record's | The same | The pause is a lease, where it was 500 ms. After a lease, a gateway whose instance is dead no longer leads. A longer pause would trip watchdogs. |
| `a_silent_unit_holds_up_no_other_on_its_connection` | `a_silent_unit_is_named_and_taken_back_…`; sim `one_unit_that_keeps_dying_…` | A silent unit is asked in every cycle, so the others' leases are checked, and not the ratio of requests. |
| `a_device_that_is_too_slow_is_named` | The same; sim `a_device_that_stays_far_slower_…` | Writes of 200 ms now time out. The lamp must still go to Red. |
| `a_gateway_that_waits_for_a_device_still_counts_as_its_lamps_driver` | The same | It waits 7.5 s for an answer, since a wait of 10 s after connecting is refused. |
| `a_device_is_left_alone_for_its_wait_after_connecting`, `a_seventeenth_unit_…` | The same | A higher age limit covers their margins. |
| `a_device_may_close_each_connection_after_one_answer` | The same; sim `a_device_that_closes_its_connections_unannounced_…` | With and without `max_requests`. |
| In `lost_writes.rs`: `a_write_that_is_lost_with_its_connection_is_doubted`, `so_is_one_that_is_given_up_for_another_unit`, `a_late_green_is_put_out_at_once_…` | Renamed | No Green may follow a Red at all, where Red had only to be repeated. Their halves on split heads are refused. |
| `so_is_one_from_before_a_switch`, `also_if_the_gateways_are_ended_meanwhile` | Renamed | Red is awaited after the switch, since the old gateway waits for its lost write. |
| `a_gateway_that_ends_writes_each_lamp_anew_…`, `and_waits_for_the_last_of_several` | Sim `no_lost_write_lights_a_lamp_after_its_gateway_has_ended`, `the_safe_value_is_repeated_…` | |
| `many_writes_in_doubt_hold_up_no_scan`, `a_device_that_closes_after_every_few_answers_…` | Sim `thirty_lamps_…`, and the random maps with `max_requests` | |
| `an_answer_within_its_time_costs_no_wait_after_connecting`, `a_safe_value_that_is_slow_at_the_last_moment_is_waited_for` | Sim `a_slow_answer_within_its_time_out_is_waited_for_also_at_the_last_moment` | |
| `a_silent_connection_is_soon_replaced_…`, `a_dead_unit_on_a_serial_line_keeps_no_other_units_green_on` | Cases of the simulations in the first table | |
| `a_new_gateway_lights_no_more_lamps_than_…`, `relays_that_are_slow_only_when_they_move_…` | Sim `forty_slow_relays_all_fall_in_time_whenever_the_stall_comes`, `a_device_that_stays_far_slower_…` | With a false `answer_ms` of 1, lamps are held safe only from the third cycle. |
| `a_unit_that_loses_one_answer_is_read_again_at_once_…` | Sim `a_unit_that_loses_one_answer_is_asked_ahead_of_dead_ones_and_drops_no_lamp` | It is asked in the next spare slot, and not in the same cycle. |
| `a_unit_that_misses_a_few_requests_…`, `a_silent_unit_that_is_lit_…`, `a_unit_that_is_off_from_the_start_…` | Sim, with names that begin alike | |
| `a_connection_that_has_fallen_silent_is_not_kept_with_a_green_in_it` | Sim `a_silent_connection_is_reset_before_any_green_in_it_is_too_old` | |
| `a_device_with_more_units_than_could_be_asked_in_time_is_refused` | Refused: deadline | By the margin, and not by a count of 32. |
| `units_take_turns_at_the_repeats` | Sim `each_cycle_writes_all_outputs_…`, and the watchdog's checker in `one_unit_that_keeps_dying_…` | |
| The other three of `watchdogs.rs`; all of `heads.rs` from `a_coil_goes_on_only_once_…`; `a_lamp_that_takes_several_requests_never_shows_two_values`; `no_coil_goes_on_beside_one_that_a_device_lit_…` | Refused: split | |
| The unit tests of `heads.rs`, `doubts.rs` and `link.rs` | Sim `the_safe_value_is_repeated_…`, `a_lit_device_that_is_slow_to_accept_is_waited_for_in_the_end` | A gateway that loses a lead that it has just won repeats Red while the last leader's write may come, where it wrote once more at the end. |

## Outside scripts

Their maps have no times, so they are refused. They were run unchanged through a wrapper that adds 5, 30 and 400 ms to the map, or 28, 60 and 2,000 for `uneven_writes_late_safe`.

| Script | With times | Test |
|---|---|---|
| `blip_leaves_green` | held | Sim `a_silence_of_150_ms_leaves_no_green_on_for_a_train_or_at_the_end` |
| `sigterm_leaves_green` | held | The same, and `a_gateway_that_ends_tries_until_its_lamps_are_safe_or_else_fails` |
| `both_coils_on`, `both_coils_on_at_connect` | cannot be set up | Refused: split |
| `both_coils_on_across_devices`, `clear_between_stop_and_slow`, `green_between_red_and_yellow` | held, by refusal | `a_map_on_which_they_could_be_is_refused` |
| `dead_device_flaps_leader` | held | `a_gateway_that_waits_for_a_device_still_counts_as_its_lamps_driver` |
| `dead_unit_invents_trains` | held | Sim `a_unit_that_is_off_from_the_start_…` |
| `dropped_input_blinds_unit` | held | `an_input_that_a_change_has_dropped_may_read_anything_or_nothing` |
| `handover_strands_green`, `listener_strands_green`, `stream_65_strands_green` | held | The three `a_head_is_not_left_to_…` |
| `new_driver_leaves_green_with_no_leader` | held | `a_gateway_that_starts_while_no_instance_leads_…` |
| `two_writers_for_good` | held | `a_repeater_that_is_off_leaves_the_head_with_one_writer` |
| `misfit_unit_starves_others` | held | `a_unit_whose_answers_do_not_fit_keeps_no_other_from_its_train` |
| `seventeenth_unit` | held | `a_seventeenth_unit_…` |
| `uneven_writes_late_safe` | held | Sim `forty_slow_relays_…` |
| `record_torn_at_request_limit` | held | `a_request_that_is_full_is_cut_before_a_record_and_not_within_it` |
| `driver_dark_after_run_is_put_back` | held | `a_gateway_lights_its_lamp_at_once_when_its_run_is_put_back` |
| `late_write_lights_green` | held | Sim `a_silent_connection_is_reset_before_any_green_in_it_is_too_old` |
| `many_devices` | held | `a_gateway_raises_its_limit_of_open_files_before_it_opens_them` |

## Independent check

Model-labelled. The names of all tests at `18f93c1f` were compared with today's, and the changes to the tests that were kept were read in part. Each test that is gone was renamed, has a row above, or is of a split head or of the
deleted estimates. The simulations that replace process tests were not compared line by line.

| Point | Verdict |
|---|---|
| Units that die together cost two substitutes | Too weak, and the test allowed it. Fixed: `units_that_die_together_cost_a_sound_unit_one_substitute_…` counts lapses. |
| A lamp that lacks time for a takeover was only named | Too weak. With a gateway on each host, under 120 ms is refused again: `a_map_whose_lamp_would_fall_at_an_ordinary_takeover_is_refused`. From 120 to 200 ms, and with one gateway, it is **still weaker** than the release. |
| The flip test mended each bit after it had failed | Two hundred lasting flips are no single fault, so the old test asked too much. But the new test had no lasting flip at all. Now one in 20 stays. The dark head's cause is still unconfirmed. |
| `random.rs` holds writes back for 14 and 55 ms, where it was 60 and 240 | It was not listed. It is the same share of the time-out, but a write no longer outlasts a lease there. `lost_writes.rs` still has writes of seconds. |
| `ordinary.rs` tries again if the machine did not keep time | It can excuse a fall only on an outside observer's word. It is no test of a loaded machine. |
| `a_lamp_follows_the_lead_on_a_device_that_takes_one_connection` tried again | It makes one try, as at `09e9a1b`. |

Watchdogs of 500 ms in tests and in `chaos` were lowered, since they are refused now. No test device acts on them. The lamps of `chaos --trains` declare a time-out of 60 ms, where it was 100.

## The check for fights

`no-flicker` in `chaos` failed if two gateways changed a lamp in turn four times within 150 ms. No correct gateway can keep that on a device that misses its time-out. Suppose that a deposed leader sends Red and gets no answer.
If the write was lost, its Green is still lit, and it must send Red again at once. If the write was only late, and the new leader has lit the lamp since, that repeat is the third of four changes. The gateway sees the same in both histories.
The trial's device declares 60 ms, and is a thread that a loaded machine holds up for longer. [Twelve of 15 traced fights](../bugs/n-two-gateways-write-in-turn.md#what-the-traces-showed) were repeats after a failed write.

The limits, timing, workload and seed are unchanged. Four changes are now excused only if both of these hold, and the device observes both:

- The second safe write is that lamp's first or second write on its connection. A time-out replaces the connection, and the first answer after it is not believed.
- Within 3 s before that write, three turns of the device's own thread took 60 ms or more. The 3 s are a choice: a gateway may be held up or idle between its time-out and its next write.

`only_two_safe_writes_on_a_new_connection_after_a_stall_of_the_device_are_no_fight` shows that a third write, an old connection and a device that keeps its times are still fights. The process test's doctored record is unchanged.
The new check misses a needless repeat that meets both conditions. This replacement has not had an independent check yet.

A second reader agrees that the old check was wrong: it failed a repeat that the rule "a lamp counts as lit until its device has acknowledged the safe value" requires. The new check is as strict
while the device keeps its declared times. It is weaker for 3 s after the device has missed one, for two writes on each new connection.

## Bugs of 0.5.0

| Test | Why it changed | Its scenario now |
|---|---|---|
| `a_gateway_that_ends_beside_a_dead_unit_leaves_the_other_hosts_lamp_lit` | It made the ending gateway deaf, as the real one then was. | The same, with a gateway that hears. A new process test checks that the real one does. A second reader found that weaker, since a gateway whose host has ended is still deaf. The old form is kept as an expected failure. |
| `messages_that_this_hosts_kernel_still_has_can_be_spoilt`, and the second half of the test in `connection.rs` | No call spoils a message any more. | The kernel must spoil it with no call, also for a paused and a killed gateway. |
| `a_late_answer_to_the_other_gateway_is_not_believed_and_costs_no_lease`, and `with_a_gateway_on_each_host_a_changed_answer_that_could_be_another_reads_is_asked_for_again` | Their maps are refused, and nothing is asked again. | `with_a_gateway_on_each_host_no_read_is_made_whose_answer_could_be_another_reads`. |
| `units_that_die_together_cost_a_sound_unit_one_substitute_even_after_a_slow_answer`, and the expected failure for K19 | Their map is refused if an input has a safe value, so no substitute is left to count. | The same faults with a tighter bound on the reading's age, 459 ms for 537. A new test shows no substitute on four units, and a new case the refusal. It no longer counts lapses, which are now only stalls. A second reader asked for late timers, which another new test has. |
| `units_that_come_back_together_are_soon_all_asked_again`, with real processes | The same refusal. | Its inputs have no safe value. All else is the same. |
| `a_seventeenth_unit_is_refused_and_one_that_finds_no_seat_ends_no_other` | The same refusal. | Its time-out is 8 ms, where it was 60. |
| The random maps with real processes | Some have reads that look alike. | They declare `late_answers` as `never`, which is true of their device. |
| `values_that_change_during_each_look_at_a_large_map_do_not_end_the_gateway` | It passed on 0.5.0. | It has 16 controllers in place of pauses, and fails there. |
| `however_the_others_die_a_sound_units_reading_is_no_older_than_its_map_was_accepted_for` | Its bound grew with the allowance for late timers, as a second reader found. | It takes that allowance off again. |
| `a_gateway_that_ends_puts_out_the_other_hosts_lamp_only_if_that_ones_gateway_is_dead` | A gateway now leaves the lamp to a watchdog that is quick enough. | It has the slowest watchdog too. With the first one, of 290 ms, no rescue may come. |
| `values_that_change_during_each_look_at_a_large_map_do_not_end_the_gateway`, again | Its wait for 250 ticks became a sleep, after two recorders hung on three cores at a load of 180. A second reader found that weaker. | It waits for 250 ticks again. |
| `a_gateway_that_ends_just_after_the_other_has_died_first_puts_that_ones_lamps_out` | Quick watchdogs now matter. | It has more cases. |
| `a_gateway_that_is_started_ahead_of_a_move_waits_for_its_input_and_then_reads_it` | It could make its change before the zone had started. | It first waits for a lamp, and demands a read. |
| `Pair` in the simulation | A gateway's end now matters. | One that has ended writes no more. |

## Later changes

| Test | Why it changed | Its scenario now |
|---|---|---|
| `two_gateways_that_are_killed_in_turn_leave_no_lamp_lit_too_long`, an expected failure | Its watchdog leaves [no time for any design](../modbus-second-death.md). | It is still an expected failure, as `…_whatever_the_watchdog`, and the second gateway's own lamp now changes too. Two new tests have the same deaths with time to spare and with none. |
| `several_of_over_thirteen_units_are_doubted_and_no_other`, an expected failure | Such a map is refused. | A process test of the refusal, and a unit test that 14 units are indeed too many. |
| `a_gateway_can_be_started_ahead_of_a_rename_on_one_machine`, an expected failure | Without an option, it would have had a misspelt name wait too. | It gives `--ahead`, makes the rename, and follows a train. It also demands the refusal without the option. |
| `a_green_never_outlives_its_time_behind_one_request_that_is_suddenly_slow_on_a_serial_line` | It judged the read after a Green by when that Green was served. So it failed whenever the test's own device stood still for 12 ms at the last Green. With random stops of the test's process it failed 11 of 18 runs, each time at such a read. | Each Green must leave the slow request and a cycle after the request before it, which is 10 ms stricter, and only one read may follow it. With the same stops, 18 of 18 passed. |
| `ordinary.rs` | A late stream, or the gateway's own word, excused a fall. | Only the kernel's does: a thread of the run, a gateway or the server waited 15 ms for a processor within 50, or a probe's sleep and fsync took 15 ms too long. A third case has four controllers and split leads. It lets its two new gateways settle for 50 ticks, since they blink each other's lamps until they have heard of each other. |
| `no-flicker` in `chaos` | It excused two writes on any new connection for 3 s after any stall. | The lamp's write before must have been on another connection, or the first on this one. And the stall must be later than the last write that cannot have timed out. |
| `changes_under_traffic_drop_no_lamp_of_a_device_that_answers_in_20_ms` | Its map was refused: the lamps of `junctions` are planned at up to 213 ms, and it declared a watchdog of 300. | It declares 250. Its device has no watchdog, so nothing else changes. |
| `a_green_never_outlives_its_time_behind_one_request_that_is_suddenly_slow_on_a_serial_line`, again | A Green that is [too old for the watchdog](../bugs/s-late-value-outlasts-the-watchdog.md) is no longer repeated, so several reads may follow the last one. | The same maps and times. Each cycle that leaves the lamp lit must meet the deadline that its repeat had to meet. A second reader missed the one read after each earlier Green, which is demanded again. |
| `ordinary.rs`, again | A second reader found the machine's excuse wider than before: 15 ms in any thread, at any time of the trial. | It takes 25 ms again, and a sleep, an fsync and the test's own look no longer add up. A stall now excuses only the falls of the next 500 ms, and each fall needs one. |
| `a_new_leader_whose_first_value_is_old_leaves_the_lamp_until_that_has_run_out` | Its new leader was a gateway that had just started, which [must not wait](../bugs/s-late-value-outlasts-the-watchdog.md). | The same values, times and demands, for a gateway that has stood by. A new test has the one that has just started. |
| The two tests of the longest watchdog beside slow scans | The refusal now offers a watchdog with room, and names the longest apart. | They demand both figures. The longest are unchanged. |
| `a_gateway_that_cannot_learn_who_leads_writes_red_once_and_falls_silent` | Its map declared answers of 1 ms. At a load of 170 they took 82, and the gateway rightly wrote a Red for that, which the test counted. | The same faults and demands. The map declares 150 and 400 ms, and a watchdog to match. |
