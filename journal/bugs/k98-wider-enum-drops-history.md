# K98: a new constructor dropped a property's history

Model-run outside testing of 0.5.0 found it, with the script `wider_enum_lets_a_change_free_the_lock`. A change that added a constructor freed a lock against a property that both models had.

**Cause.** Properties were paired by a comparison of their own, which took constructors by position.

**Fix.** [The carry's proof now pairs them](../histories-of-properties.md), and values are converted by constructors' names.

**Test:** `a_property_goes_by_the_names_of_constructors` in `carry/tests/carry/properties.rs`.
