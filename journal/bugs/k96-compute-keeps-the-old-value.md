# K96: `compute` kept the old value

Model-run outside testing of 0.5.0 found it, with the script `compute_keeps_the_old_value`. An inverted flag with the row `compute` began with its old value, and points moved under a locked route.

**Cause.** `Mapping::bases` took the old variable of the same name for every variable whose equation read anything unproved. That included the variable of the row itself, and each variable between it and the state.

**Fix.** The new equations are evaluated down to state, which is read by its proof or its row. The past of an edited variable that is not kept has no value (`Basis::Edited`), and `compute` is refused if it needs that. This costs a refusal where `compute` used to mean `keep`, as for an edited counter.

The first try dropped the old variables altogether. Three existing tests then failed, since a new `pre (a or x)` needs the old `x`. So an old variable still stands in for a variable that has no row, where its equation needs new state or a new input.

**Test:** `carry/tests/carry/computed.rs`.
