# Regression: a rename was refused while a sensor broke an `assert`

Found by model-run outside testing of the fix of [K106](k106-asserts-alone-are-not-checked.md).

- **How it showed.** Both contacts of a pair of points read true. A change that only renamed a local in that `assert`, or swapped its operands, was refused.
- **Cause.** An old assertion was known only by its text, so the change was blamed for the new spelling.
- **Fix.** `carry/src/reworded.rs` finds the assertions that are proved to be old ones. It runs only once an assumption is broken.
- **Cost.** A change during such a fault unfolds both models once more at K, while the streams wait.
- **Test.** `an_assert_that_the_inputs_break_is_still_theirs_to_answer_for_in_other_words` in `carry/tests/carry/properties.rs`.
