# A change passed over a property that it broke

- **How it showed.** A row freed a lock beside `true -> (pre lock and not rel => lock)`. In another run, an edit showed green over a set lock beside `Latch(a, rel) => not green`. `change` and `verify` exited 0 in both. A new property that looked back two ticks, and a state that broke an `assert`, passed `change` too.
- **Cause.** Any edit made the own state of the main node's properties unknown, and `change` never had that state at all. It followed the new model for two ticks, and blamed each broken `assert` on the inputs.
- **Fix.** A property that both models have keeps its state. [The journal's entry](../properties.md) has the rules.
- **Tests.** `a_property_keeps_its_own_state_through_an_edit_and_refuses_a_row_that_breaks_it`, and those that call `judge_change` in the reference's tests.
