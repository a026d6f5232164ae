# New: the row that kept a lock let a new `pre` free it

A lead of model-run outside testing, which a test then showed.

- **How it showed.** `pre locked` became `pre (locked and not key)`, with a new input. `change` asked about `locked`, took `locked,locked` for an answer, and the lock was free at K.
- **Cause.** No row could name a `pre` of an expression, so any row for its equation counted as consent that it starts at zero.
- **Fix.** Only `afresh` or a value is consent. A refusal calls such a `pre` by a name of its own, such as `locked:pre(locked_and_not_key)`, which takes a value. Not even `afresh` lets a zero show behind a `->` that runs.
- **Why a name.** Values for its variables cannot decide a nested `pre`. So a lock that held itself through a new call with one had no row that kept it, which was a second lead.
- **Cost.** Such an edit takes one more row.

Tests: `a_row_that_keeps_a_lock_lets_no_pre_of_it_start_at_zero` and `rows_keep_a_lock_that_holds_itself_through_a_new_call_with_a_nested_pre`, in `carry/tests/carry/starts.rs`.
`a_value_answers_each_question_about_new_state` checks on random edits that such a question always has an answer.
