# New: a value in a carry file did not reach its variable's copies

Model-run outside testing saw it once, and a test then showed it.

- **How it showed.** With `lock = Latch(a, rel)`, the row `lock/q,true` left `pre lock` false, so an edge detector fired. With `shown = lock`, the row `shown,true` was accepted for `pre shown`, and did not set the lock.
- **Cause.** A row was passed only from a variable down to the call that defines it.
- **Fix.** A value is shared by all variables that copy one original, short of inputs. A variable with a row of its own keeps that.

Test: `a_value_holds_for_every_name_of_a_lock`.
