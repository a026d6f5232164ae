# New: a carried value did not reach a lock in a `condact`, and a new hold lost one

Found by model-run outside testing during the fixes. The second half was a lead from the same testing.

- **How it showed.** `locked,true` was accepted for a clocked latch, and the route was free at K. And when a latch inside an expression gained a clock that was off at K,
  the expression saw the default in place of the latch's output.
- **Cause.** A row went on to a call's output only through copies, and a `condact` is a choice. Its hold took the value, so the row did not count as idle. A hold
  inside an expression remembers no variable, so it was taken for new state.
- **Fix.** A value passes through the `condact` to the output. A new hold of an old call is that call's output at K - 1. If the old call had a clock too, it is refused
  as [a delay with an unknown past](n-new-delay-sees-false-edge.md).
- **Missed at first.** Further outside testing showed the other direction: `locked/q,true` did not reach the hold, so the route was free while the clock was off. It does now
  (`a_value_for_the_output_of_an_idle_call_is_what_its_condact_holds`). So does a value for a variable that the output copies.
- **Left as it is.** A `condact` around a new call, or around one without state, starts as at tick 0, with its default.
- **Cost.** None.
- **Tests.** `a_value_for_a_clocked_call_reaches_its_state` and `a_call_in_an_expression_that_gains_a_clock_holds_its_last_output` in `plan/carry/tests/carry/pasts.rs`.
