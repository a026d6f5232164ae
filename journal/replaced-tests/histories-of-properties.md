# Tests of properties across a change

Four tests moved from `reference/tests/properties.rs` to `carry/tests/carry/properties.rs`, since the carry now pairs a property's memories. They keep their names, scenarios and verdicts.
They free the lock by a migration row, where they used to build the state by hand, and no longer compare the `m:1:` before each verdict.

- `a_property_that_both_models_have_is_evaluated_across_the_tick_of_a_change`
- `a_property_keeps_its_whole_past_through_an_edit_of_the_main_node_but_not_of_itself`
- `a_start_is_judged_by_a_new_property_that_looks_back_several_ticks`
- `a_start_that_breaks_an_assert_is_refused_unless_the_old_model_breaks_that_assert_too`

## A scenario that divided by zero

In `lockstep/tests/scenarios.rs`, `inputs_hold_between_rows_and_each_scenario_begins_at_tick_0` expected a scenario to pass that left `speed` at zero, although an output is `1.0 / speed`. That pass was [a bug](../bugs/p-scenario-passes-on-an-ended-stream.md). The scenario now gives a speed, still leaves out the other input, and has the same expectations.
