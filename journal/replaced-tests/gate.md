# Tests that the gate outdated

All are in the simulator's tests.

| Old name | New name | What differs |
|---|---|---|
| `an_output_that_stays_on_its_controller_is_saved_with_its_input_and_others_after_it` | `an_output_is_saved_with_its_controllers_input_and_a_neighbours_output_after_it` | An output that a neighbour reads must now be saved together with its input. The neighbour's output must come later. |
| `a_leader_that_computes_wrongly_leaves_no_longer_gap_than_one_that_dies` | the same | The sound leader is killed just before the trigger at which the faulty one ends. It used to be killed when the defect began, which is a trigger earlier if no stage fires at once. |
| `an_instance_that_is_cut_off_is_not_elected_for_being_punctual` | the same | It has 60 pauses of 13 ms, for 20 of 22 ms. The first of those led to a takeover, long before any leader counts as late. We take it to have covered two triggers. The new test has not been seen to fail without its rule. |
| `a_host_that_dies_leaves_no_gap_over_200_ms_and_a_shorter_one_as_it_is_switched_back_to` | the same, and `no_start_of_a_host_in_a_line_meets_a_gap_over_70_ms` | On `line`, each gap of over 70 ms at a start is compared with the same second without the start, as on `ring`. The old limit for `line` is the second test, which is [expected to fail](../bugs/n-uneven-ticks.md). |
| `a_short_stall_of_many_controllers_opens_no_longer_gap_anywhere` | `..._on_a_line`, and `a_short_stall_opens_no_longer_gap_beyond_junctions_or_along_a_same_tick_chain` | Scenario and limit are the same. The second test is [expected to fail](../bugs/n-uneven-ticks.md). |
