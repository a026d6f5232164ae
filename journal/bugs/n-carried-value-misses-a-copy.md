# New: a value in a carry file did not reach its variable's copies

Model-run outside testing saw it once, and a test then showed it.

- **How it showed.** With `lock = Latch(a, rel)`, the row `lock/q,true` left `pre lock` false, so an edge detector fired. With `shown = lock`, the row `shown,true` was accepted for `pre shown`, and did not set the lock.
- **Cause.** A row was passed only from a variable down to the call that defines it.
- **Fix.** A value passes to the variables that copy its own. One with a more exact row keeps that.
- **What failed.** At first it also passed from a copy to its original, to make `shown,true` set the lock. Outside testing then freed a held lock with `panel*,false`, which matched a new copy of it. So a row
  for a copy gives only that copy's past, as in 0.4.0.
- **Calls.** That fix stopped at a call's parameter, so an edge detector that is a call still fired. A parameter is now a copy like any other, unless its call has a clock: that remembers its last active tick.

Test: `a_value_holds_for_the_copies_of_a_lock_and_not_for_what_it_copies`. Then `and_for_a_call_that_it_is_passed_to`, and `but_not_for_one_that_was_idle`.

Outside testing showed that the step to calls had freed new locks: a value that was passed in counted as the call's own, which makes its `->` run. It no longer does: `a_value_for_an_argument_leaves_a_new_call_its_first_tick`.
