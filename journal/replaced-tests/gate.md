# Tests that the gate outdated

All are in the simulator's tests.

| Old name | New name | What differs |
|---|---|---|
| `an_output_that_stays_on_its_controller_is_saved_with_its_input_and_others_after_it` | `an_output_is_saved_with_its_controllers_input_and_a_neighbours_output_after_it` | An output that a neighbour reads must now be saved together with its input. The neighbour's output must come later. |
| `a_leader_that_computes_wrongly_leaves_no_longer_gap_than_one_that_dies` | the same | The sound leader is killed just before the trigger at which the faulty one ends. It used to be killed when the defect began, which is a trigger earlier if no stage fires at once. |
| `an_instance_that_is_cut_off_is_not_elected_for_being_punctual` | the same | It has 60 pauses of 13 ms, for 20 of 22 ms. The first of those led to a takeover, long before any leader counts as late. We take it to have covered two triggers. The new test has not been seen to fail without its rule. |

## A second reader's verdict

This is from reading the changes. The tests were not run.

| Test | As strict? |
|---|---|
| An output is saved with its input | Yes. It asserts the new order exactly, and now covers the neighbour's output too. |
| A leader that computes wrongly | Yes. The limit is the same, both leaders end at the same trigger, and the defect must now be found within 50 ms. |
| An instance that is cut off | Probably, but this is not shown. A pause of 13 ms skips a trigger about two times in three, which should make the leader late. Nothing asserts that, and the cause of the old test's takeover is assumed. The old scenario is not kept. |

Two gap tests were looser for a while, because of [a regression](../bugs/n-uneven-ticks.md). Both have the scenarios and limits of `09e9a1b` again, the ring's 70 ms included.
