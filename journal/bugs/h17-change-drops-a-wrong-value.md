# H17: with `--keep`, a change dropped the evidence of a wrong value

Found by model-run outside testing of 0.4.0, which flipped a bit in a controller's memory. The floor stopped at that tick, and passed it seconds after a `change`.

The floor was held by the checker's findings, and a new plan's checker begins with none.

The checker now also takes each earlier plan's findings from that plan's last checkpoint, and compares the ticks after it again (`service/src/checker/evidence.rs`).
`wrong_value` is raised for as long as one holds the floor back. A `prune` of those outputs lets it go.

We had thought of a list in `past.bin`, which would change its format, and of comparing all of an earlier plan again, which takes hours when `--keep` is first given to an old run.

It costs a replay of up to a minute of ticks for each earlier plan that the floor comes to. The disk grows until the operator prunes.

Tests: `a_wrong_value_outlasts_changes_until_it_is_pruned` and `a_wrong_value_in_a_plans_last_ticks_outlasts_changes_until_it_is_pruned`, in `lockstep/tests/service/wrong_values.rs`.
