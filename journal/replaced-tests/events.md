# Tests that the redesign of events and `status` replaced

| Old | New | What differs |
|---|---|---|
| `but_one_that_spreads_slowly_is_one_event` (expected to fail) | `a_stall_that_spreads_slowly_is_one_event` | The later stalls name the controller that they wait for, as hosts now record. One comes 20 s late. The expected text is the same. |
| `nor_is_an_input_that_fails_later_dated_by_another_of_its_controller` (expected to fail) | `an_input_that_fails_later_is_not_dated_by_another_of_its_controller` | Only the name. |
| `stalls_that_overlap_on_several_hosts_are_one` | `a_stall_that_spreads_to_another_host_is_one` | Overlap alone no longer joins stalls, so each names what it waits for. The expected texts are the same. A spell that grows is now in `the_lines_of_an_earlier_release_are_read_and_a_new_start_follows_them`. |
| `so_does_one_from_a_stop_after_which_its_host_ran_unheard` (expected to fail) | `a_start_that_nobody_heard_after_a_stop_is_listed_if_the_hosts_disk_survives` | The old claim is impossible. The disk is not put back, the start must reach a keeper, and no gap may be listed. |
| `a_disk_that_is_put_back_leaves_a_gap_too` | `a_disk_that_is_put_back_after_a_crash_leaves_a_gap` | It demands the gap, where the old test also accepted the lost start. |
| `so_do_those_of_a_host_that_takes_the_stop_two_seconds_late` | `the_last_events_of_a_host_that_takes_the_stop_two_seconds_late_reach_the_keepers` | Only the name. |
| `pages_are_read_and_dropped_by_whole_days` | `pages_are_read_by_whole_days`, `a_page_goes_by_the_time_run_since_it_last_grew_whatever_its_date` | Deletion no longer goes by date. |
| `one_hosts_farewell_ends_the_run_neither_for_a_watch_nor_for_the_console`, and the page's "one host's farewell is not the run's, even once no host answers" | The same names | With no host left, they expect `unknown` and "no host answers", where they expected `stalled` and one named host. Both still forbid `stopped`. |

Checked by a model that did not write them, for the stall, outpost and farewell tests: each scenario is kept, and is as strict. Stalls that an earlier release stored name nothing that they wait for,
so they are now joined only by a common cause or start. The test of the page was not checked.

## Words that changed

| Test | What differs |
|---|---|
| `the_waits_that_a_deposed_leader_left_behind_raise_nothing` | It expects the alarm's new words. |
| `no_client_shows_what_only_one_recorder_says_and_that_recorder_heals` | Its forger finds the head by the whole appendix, which now has lulls too. |
| `the_stored_bytes_change_only_with_the_version` | Its sample volume lists lulls, so store format 7 has another digest. No release has had that format. |

## Two tests of stalls where the times and the notes differ

`the_notes_alone_have_the_time_from_a_leaders_standing_down_to_the_next_lead` was expected to fail, and wanted a stall of 6 s. The notes do not show that nobody led meanwhile.
`the_notes_alone_have_a_gap_from_a_leaders_standing_down_to_the_next_lead` has the same notes, and wants a gap of exactly 6 s.

`a_note_gives_only_the_cause_where_the_times_are_known` wanted no line for a noted wait for the recorders that has no lull. [That was the bug](../bugs/r-unsaved-values-shorten-an-outage.md).
It now wants that of the same notes with any other cause.

## When the recorders' hosts became the only witnesses of stalls

| Old | New | What differs |
|---|---|---|
| `events/tests/saved.rs`, and those of `outages.rs` on vacancies, depositions and gaps with no leader | `supervisor`'s `flow.rs`, and `a_stall_lasts_from_the_first_start_to_the_first_end_that_its_witnesses_give` | They tested rules that are gone. A witness goes by saved counts, so it needs no rule for who leads. |
| The other stall tests of `tests.rs` and `outages.rs` | Those of `outages.rs` | They give the new facts. Two keep the facts of earlier releases. |
| `stalls_with_different_origins_stay_apart_although_they_overlap` | `a_stall_that_lasts_hides_no_later_one_and_no_other_fault` | **Weaker on purpose:** faults 0.3 s apart whose stalls both go on share a line, which must name both. |
| `two_hosts_that_witness_each_others_stalls_count_no_stream_twice`, `streams_that_two_boots_of_a_host_saw_stand_still_count_once` | `witnesses_that_are_cut_off_from_each_other_bear_each_other_out` | Streams have numbers now. |
| `a_stall_that_goes_on_after_its_host_is_back_has_one_line` (expected to fail) | The restart in `a_stall_lasts_from_the_first_start...` | The leader's host no longer has an account of its own. |
| Three tests of takeovers that the reader inferred | `a_lead_that_follows_the_other_instances_is_a_takeover_even_if_it_was_not_taken` | The new leader's host notes it. |
| `lookout.rs` on spells and leads | `each_wait_is_told_once_and_dated_from_its_start`, `a_time_in_which_nothing_ran_is_told_although_no_look_has_seen_it` | It notes waits, with no end. |
| `an_outage_that_no_host_has_noted_has_its_saved_length_after_a_change_and_a_prune` | `an_outage_that_no_supervisor_has_seen_has_its_length_after_a_change_and_a_prune` | It pauses the supervisor, where it blanked the notes. It wants the controller, where it wanted the cause, which nobody saw. |
| `a_fall_that_is_told_twice_counts_once_and_one_with_no_name_counts_too` | The same name | Falls with no name have their own line, since they may have no safe value. |
| Three tests of wrong clocks in `saved.rs` | `clocks.rs`, whose incident has a stall | A witness reads only the steady clock, so no date can make or hide a stall. |
| `the_stall_of_a_host_that_is_late_for_a_change_ends_when_the_new_plan_runs`, `a_stall_under_a_new_plan_does_not_begin_with_a_silence_that_is_older` | `a_witness_that_is_late_for_a_change_invents_no_stall_of_the_old_plan`, `a_witness_vouches_for_no_stall_that_began_before_a_lapse...` | No silence dates a stall any more. |
| `await_nothing_goes_on` | The same | It does not wait for the end of a `late` event, which a busy machine may never have. |

A model that did not write them found the tests on real processes as strict, and asked for the last three rows and for the test of a cut link.

## With one fact for a look's falls

| Test | Now | Difference |
|---|---|---|
| `a_long_burst_takes_four_lines_and_hides_no_other_kind_and_no_command` | `an_incident_has_a_line_for_each_kind_and_is_not_lost_among_constant_delays` | The text has another form. It still keeps commands and short lists whole. |
| `a_lamp_that_keeps_falling_takes_few_lines_and_every_fall_is_counted` | `lamps_that_keep_falling_take_few_lines_and_every_fall_is_counted` | A host has ten dated looks, where each lamp had five dated falls. |
| `a_fall_that_is_told_twice...`, `a_fall_names_a_fault_or_else...` | The same names | They use the new fact, and want words where a fall had no cause. |
| `a_start_may_take_some_seconds_and_a_long_hold_of_a_change_is_a_stall` | The same name | The witness is given the plan's first tick. |
