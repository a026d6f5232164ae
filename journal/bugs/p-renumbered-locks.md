# Regression: a renumbering gave a property the past of another variable

Found by model-run outside testing of the fix of [K99](k99-reordered-equations-lose-a-guarantee.md).

- **How it showed.** A change renamed `lock_1` to `lock_2`, and `lock_2` to `lock_3`. It was refused, or raised a false alarm, or let a row free a lock that a property guards.
- **Cause.** A property's memories went by the names of the variables that they read, although the proof had said that `lock_2` was the old `lock_1`.
- **Fix.** `carry/src/renamed.rs` pairs a variable with the old one whose `pre` or call it takes over, by proof or by a row. One that only computes what another did is left to its equation. A name counts only if its old variable has not gone on under another.
- **Test.** `a_property_follows_its_variable_to_a_name_that_another_variable_had` in `carry/tests/carry/properties.rs`.
