# K101: a rehearsal ignored an input's row

Model-run outside testing of 0.5.0 found it, with the script `rehearsal_ignores_a_row_for_an_input`. A rehearsal listed no stream, and the same change cleared a signal.

**Cause.** The rehearsal read the rows of inputs by itself, and heeded only a value for a new input.

**Fix.** `carry/src/inputs.rs` gives the rehearsal and the check of properties their inputs from the carried state. A row for an old input that is `set` holds until its saved value moves. A `set` to the same value cannot be seen. A row for an input that has a driver has no say, where the check used to go by that row and not by the reading.

**Test:** the last two in `carry/tests/carry/rehearsal.rs`.
