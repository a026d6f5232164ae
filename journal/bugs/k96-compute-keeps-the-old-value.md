# K96: `compute` kept the old value

Model-run outside testing of 0.5.0 found it, with the script `compute_keeps_the_old_value`. An inverted flag with the row `compute` began with its old value, and points moved under a locked route.

**Cause.** `Mapping::bases` took the old variable of the same name for every variable whose equation read anything unproved. That included the variable of the row itself, and each variable between it and the state.

**Fix.** The new equations are evaluated down to state, which is read by its proof or its row. The past of an edited variable that is not kept has no value (`Basis::Edited`), and `compute` is refused if it needs that. This costs a refusal where `compute` used to mean `keep`, as for an edited counter.

The first try dropped the old variables altogether. Three existing tests then failed, since a new `pre (a or x)` needs the old `x`. So an old variable still stands in for a variable that has no row, where its equation needs new state or a new input.

Over 3,000 seeds, 4.8% of the drafts for rewritten logic need a correction, where the test allows 4% on its 300. That looked like a cost of this fix, and was not: 0.5.0's rules give 5.0%. Suggesting `keep` for a new `pre` of an unedited variable, as `compute` used to mean there, made it 145 seeds for 143.

**Test:** `carry/tests/carry/computed.rs`.
