# New: a row that gave a new input an old variable had no effect

Found by model-run outside testing during the fixes.

- **How it showed.** With the row `occupied,stub` the new input was false although `stub` was true, and a signal cleared.
- **Cause.** The fix of M5 made every variable that becomes an input start at zero, even against a row.
- **Fix.** With a row, the input holds the variable's value at K - 1. It is refused if that is undefined, or is of a clocked call. With no row it starts at zero.
- **Cost.** None.
- **Test.** `an_input_holds_the_value_of_the_variable_that_a_row_gives_it` in `plan/carry/tests/carry/pasts.rs`.
