# New: a call with no state showed its default once it had gained a clock

Found by model-run outside testing. 0.4.0 has it too.

- **How it showed.** `proceed = not Occupied(t1, t2)` became `not condact(scan, Occupied(t1, t2), false)`. With a train on `t1` and `scan` false, `proceed` was true from K.
- **Cause.** Only calls with state are paired, so this one was new, and its hold started afresh.
- **Fix.** A new hold is asked about if the old equation called that node, in a call that has no partner. Outside testing got past that inside a node with no state, and with a renamed
  variable. So it is also asked about if the old model computed that output anywhere.
- **Not tried in code.** Working the output out from its arguments would also give a value to a second, truly new call of that node, whose default may be the safe one.

Test: `a_call_with_no_state_that_gains_a_clock_in_an_expression_is_asked_about`.
