# New: `change` freed a lock that moved, if a `pre` of it remained

Found by model-run outside testing, in two forms. 0.4.0 has it.

- **How it showed.** `locked = set or pre locked and not release` became `locked = route or pre locked and occupied`, with the lock in `route`. Or it became a `condact` of a latch. `locked` was false from K, and nothing was asked.
- **Cause.** New state was asked about only if old state was lost. Any `pre locked` counted as the heir, even the one by which a `condact` holds its output.
- **Fix.** `takeovers` in `losses.rs` asks about each new loop that feeds something which an old loop fed, if they share an input or either has none. That covers a new filter or power-up timer that would release an old lock: `a_new_timer_that_would_release_an_old_lock_is_asked_about`.
- **What failed.** Asking only if it feeds the old loop itself missed `locked = held` to `locked = route or held and occupied`.
- **What that fix missed.** New state with a delay both from every shared input and to every old reader. A new section of a line has that form too.
- **Closed** by [carrying only what is proved](../carry-by-proof.md), which replaced that fix: `a_lock_that_moves_between_two_delays_is_asked_about`.
- **Cost.** Of 538 random edits that add a lock to an old equation, 176 are refused, where 54 were. That makes 9.9% of 3,000 edits of meaning, for 5.8%. Edits that keep the meaning gained no refusal.

Test: `new_state_before_an_old_lock_is_asked_about_although_a_pre_of_that_remains`.
