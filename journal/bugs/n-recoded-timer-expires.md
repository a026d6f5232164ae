# New: a timer that was recoded beside another edit expired early

Found by model-run outside testing. 0.4.0 has it.

- **How it showed.** A count up to 6,000 became a count down, or a start time a deadline, while a reader gained a condition. The old number was carried, and a route was released two minutes early.
- **Cause.** The trial passes over all state that feeds an altered stream. `codes.rs` took `+ 1` and `- 1` for one step.
- **Fix.** `is_summed_otherwise` asks if a number's steps up or down are more or fewer, what it meets has changed, and the two models hold different values on random inputs.
- **Cost.** A sum that gains a term beside a new limit takes a row. [Recodings with no sign in the text](m4-what-cannot-be-known.md) stay open.

Test: `a_timer_that_counts_the_other_way_or_to_a_deadline_is_refused`.
