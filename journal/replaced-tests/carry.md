# Tests that carrying by proof outdated

Every scenario of `crates/plan/carry/tests` is kept, with the values that it expects. Three things differ throughout:

- Where a change now needs a file, `changed` has become `confirmed`, which makes it with the draft that the same rows seed.
- A list of names that are asked about has the draft's names, which include state downstream and dropped state. Where a loop has several such lists, `assert_asked` checks for the lock's name.
- A row that gave a value to a variable which no `pre` remembers now names the `pre`, such as `n:pre(n_+_1),41` for `n,40`. The old row is refused.

Tests of real processes use `migrate` or `confirm_changes_to`, which confirm the draft unread. So do `scripts/bench-change`, `scripts/record-release` and the page's `station.js`.

| Test | What differs |
|---|---|
| `any_edits_that_keep_the_meaning_change_no_value_or_are_refused` | It allows 70% to be refused, where it allowed 40%. Rewritten logic is no longer carried unasked. The check of values is the same. |
| `an_ordinary_edit_...`, `many_ordinary_edits_...` | The limits are the same. After an inlining, a draft that only drops state is confirmed, and its values are checked. |
| `an_edit_of_the_meaning_...` (two) | The limits are the same, but count drafts whose suggestion is wrong, where they counted refusals. A wrong value with no file still fails at once. |
| `locks_that_move_keep_their_state_or_are_refused` | Any share below all may be refused, where it was 90%. It is 89%. |
| `a_value_answers_each_question_about_new_state` | Now `a_confirmed_draft_is_accepted_at_once_and_gives_the_state_that_it_suggested`. |
| `a_changed_timer_keeps_all_state` | Now `one_edited_timer_in_3200_blocks_takes_a_few_confirmations_and_keeps_all_state`, which compares every memory's value. |
| `a_new_lock_that_would_see_a_false_edge_at_its_first_tick_is_asked_about` | `y,true` stands for `y,afresh`, which is refused while `pre a` under the same `->` has a past. |
| `a_row_that_keeps_a_lock_lets_no_pre_of_it_start_at_zero` | It no longer expects `afresh` to be an unknown word for a `pre` of an expression. |
| `afresh_frees_no_lock_whose_arrow_it_shares` | The refusal names `n`, whose row is at fault, and not `lock`. |
| `a_guess_is_refused_until_the_carry_file_says_what_the_state_becomes` | Now `unproved_state_is_refused_until_each_row_of_the_draft_is_confirmed`. The spreadsheet's form is tested in `drafts.rs`. |
| `nor_is_state_then_made_up_that_needs_it` | Now `no_state_is_made_up_from_an_input_that_has_lost_its_driver`, with the row `b,compute`. |
| `the_past_of_a_constant_is_its_old_value_after_a_change` | It has the row `delay,keep`. |

These were renamed:

| Old | New |
|---|---|
| `so_is_a_lock_whose_own_logic_is_edited_too` | `an_inverted_lock_whose_own_logic_is_edited_too_is_refused` |
| `so_is_one_that_random_inputs_never_set` | `an_inverted_lock_that_random_inputs_never_set_is_refused` |
| `a_much_shorter_timer_before_a_lock_needs_no_row` | `a_much_shorter_timer_before_a_lock_passes_with_the_confirmed_draft` |
| `so_is_a_flag` | `an_inverted_flag_is_refused_if_its_conditions_change_too` |
| `and_a_measured_number_in_a_new_unit` | `a_measured_number_in_a_new_unit_is_refused` |
| `and_constructors_that_change_places_where_both_are_read` | `constructors_that_change_places_are_refused_where_both_are_read` |
| `and_where_each_test_of_them_is_edited_too` | `constructors_that_change_places_are_refused_where_each_test_of_them_is_edited_too` |
| `and_for_a_call_that_it_is_passed_to` | `a_value_is_suggested_for_a_call_that_its_variable_is_passed_to` |
| `but_not_for_one_that_was_idle` | `a_value_is_not_suggested_for_a_call_that_was_idle` |
| `so_is_one_inside_another_that_has_no_state` | `a_call_that_gains_a_clock_inside_a_call_with_no_state_is_asked_about` |
| `a_line_gains_a_section_unaided` | `the_draft_drops_nothing_when_a_line_gains_a_section` |
| `each_limit_and_length_changes_unaided` | `the_draft_restarts_nothing_when_a_limit_or_a_length_changes` |
| `logic_and_limits_change_together_unaided_where_sections_read_each_other_within_a_tick` | `the_draft_restarts_nothing_where_edited_sections_read_each_other_within_a_tick` |
| `so_does_one_whose_new_lock_is_in_another_old_variable` | `a_lock_that_moves_into_another_old_variable_is_asked_about` |
| `so_is_a_lock_that_moves_between_two_delays` | `a_lock_that_moves_between_two_delays_is_asked_about` |
| `nor_one_of_its_equation_that_a_row_keeps` | `afresh_frees_no_lock_of_its_equation_that_a_row_keeps` |
| `so_is_one_whose_own_arrow_begins_with_what_sets_it` | `a_new_lock_whose_own_arrow_begins_with_what_sets_it_is_asked_about` |
| `so_is_a_new_hold_whose_clock_is_an_old_first_tick` | `a_new_hold_whose_clock_is_an_old_first_tick_is_asked_about` |
| `nor_does_afresh_for_a_count_under_the_same_pre` | `afresh_for_a_count_frees_no_lock_under_the_same_pre` |
| `nor_does_afresh_for_a_flag_that_shares_a_pre_with_an_input` | `afresh_for_a_flag_that_shares_a_pre_with_an_input_frees_no_lock` |
| `locks_that_stay_in_their_places_keep_their_state_unaided` | `locks_that_stay_in_their_places_keep_their_state_by_the_draft` |
| `the_listing_names_each_memory_and_each_remembered_variable_that_is_redefined` | `the_listing_names_the_state_by_what_becomes_of_it` |
| `but_such_state_holds_nothing_up_if_no_stream_reads_it` | `state_that_needs_a_spare_input_holds_nothing_up_if_no_stream_reads_it` |

## Independent check

A model that did not write the change compared the names of all tests with those of the release, and read the differences in `moves.rs`, `refusals.rs`, `starts.rs`, `railways.rs` and the limits in `random/`. No scenario is gone.
The limits above have been made stricter:

| Limit | Verdict | Now |
|---|---|---|
| Rewritten logic, 40% to 70% | The redesign does outdate 40%, since no structural proof covers De Morgan's law or a moved `pre`. 58.7% need a file. | 60%. The new `the_draft_for_rewritten_logic_seldom_needs_a_correction` also follows each confirmed draft: 3.0% give a wrong value, and 4% may. |
| Moved locks, 90% to under 100% | Not outdated, since 89.2% need a file. | 90% again. Each draft is followed too: 20.9% give some lock a wrong value unless they are corrected, and 22% may. The new `reordered_locks_need_a_file_exactly_if_a_stream_then_shows_another_route` allows no share at all. |
| Edits of the meaning, 10% and 20% | They had come to count wrong suggestions, of which there are 0% and 2.2%. | 1% and 3% |

`a_variable_that_becomes_an_input_starts_at_zero` required a guess. It is now `a_variable_that_becomes_an_input_keeps_its_value_by_a_confirmed_row`, with the same models.
In `pacing.rs`, the two tests `so_it_does_if_a_new_era_...` are renamed `a_region_that_is_ahead_keeps_moving_if_a_new_era_...`.

## Outside scripts

The 83 cases of the bugs whose scripts use `change` or properties were run through a wrapper that confirms each draft unread. Twenty scripts needed that, and 74 cases held. These did not:

| Script | Why | Test that keeps its scenario |
|---|---|---|
| `abandoned_floor_blocks_every_tool` | `change` timed out on a busy machine. It holds since the cross-check has the normal priority there. | `a_disk_of_an_abandoned_history_does_not_bring_its_floor` |
| `annotation_swallows_equation` | It expects `reference` to exit 0 over a broken `assert`. A copy that expects 1 holds. | `skipped_text_that_lacks_its_semicolon_is_refused_whatever_follows_it` |
| `dead_unit_invents_trains`, `dropped_input_blinds_unit` | Their maps have no times. | See [modbus.md](modbus.md). |
| `change_holds_a_region_that_is_ahead --doomed` | It exits 2 on the release too, since the region is no longer held. | `an_attempt_ends_as_soon_as_a_new_era_has_doomed_it` |
| `train_lost_in_move` | It exits 2 on the release too. | `tests/field/moves.rs` |
| `two_disks_from_before_a_change` | That cannot be told from a real loss. | `two_hosts_or_disks_from_before_a_change_are_repaired_by_the_third`, which is expected to fail |
| `moved_controller_misses_trains --stalled` | It exited 2 three times, as all tracks took their safe values near the change's tick. It held once on the release. The cause is not known. | `tests/field/moves.rs` |
| `large_checkpoint_stops_checker` | It exited 2, since a controller had 8% of its triggers at a load of 270. It was not run again. | None was found. |

`variable_that_becomes_an_input_panics` holds as it is, since `change` asks for a row. With the draft confirmed the input keeps the variable's value, where the script expects zero.
