# K106: a model with only `assert`s was not checked

Model-run outside testing of 0.5.0 found it, with the script `change_ignores_asserts_without_a_property`. `change` passed a state that broke an `assert` at once.

**Cause.** A judge was made only for a model with a property.

**Fix.** It is made for an `assert` too. Such a change now replays the old model a second time.

**Test:** `a_start_that_breaks_an_assert_is_refused_unless_the_old_model_breaks_that_assert_too` in `carry/tests/carry/properties.rs`.
