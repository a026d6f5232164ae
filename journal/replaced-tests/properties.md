# Tests that changed when properties came to be evaluated

| Old name | New name | What differs |
|---|---|---|
| `a_broken_assertion_is_reported_with_its_tick_and_changes_no_stream` | the same | `reference` exits 1, and gives the tick and the count in one line. The trace is compared as before. |
| `an_undefined_stream_and_a_broken_assert_are_reported_and_are_no_wrong_value` | the same | `verify` exits 1, so the test also requires that it names no wrong value. |
| `run_both_ways` in `corpus.rs` | the same | `reference` and `run` no longer exit alike. Each exits 1 exactly if a stream stops, and `reference` also for a broken property. |
| `safe_values_that_break_an_assertion_are_refused_at_a_start_a_resume_and_a_change` | the same | Its last change is refused, where it had a warning. |
| `safe_values_that_break_it_only_beside_readings_are_told_apart` | `safe_values_that_break_an_assertion_only_beside_readings_are_found` | The same witness. There is no longer a weaker kind of breach to tell apart. |
| `so_are_safe_values_for_only_some_field_inputs_of_a_record_or_array` | `safe_values_for_only_some_field_inputs_of_a_record_or_array_are_refused` | Only the name. |

## Independent check

A model that did not write the change compared this list with the tests of the release. Each scenario is kept, and is as strict or stricter. No test is gone that the list does not name.
