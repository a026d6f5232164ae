# New: three ways in which the fix of H5 forgot a prune

Found by model-run outside testing of that fix. [It](h5-prune-mark-spreads.md) made a prune hold for one store, and had the next plan learn of it from
`past.bin`. These are the cases that the past did not cover. No data was lost in any.

| How it showed | Cause | Fix |
|---|---|---|
| The power failed once a change was decided, and the stopped hosts were pruned. Afterwards `export`, `verify` and `backup` failed on volumes without outputs. | The next plan's past had been written before the prune. | A store that has accepted its plan's end refuses a prune until it has been started. A decision takes two such stores in each zone, so whole copies stay. |
| The same errors, from bundles that 0.4.0 had made of a pruned run, and that this version began. | That release left the tick only on the bundle's shelf. | A deployment's recorders take it from there until the first change. |
| A backup that 0.4.0 had made of a pruned run could not be brought up to date. | The new starts were compared with the backup's own before its prune was applied. | It is applied first. |

For the first we thought of carrying the mark over to the next store. A change may move streams and chains between zones, so that would have
spread it again.

The tests are `a_store_that_has_accepted_its_plans_end_is_not_pruned` in `recorder`, and the two with `release_0_4` in their names in `lockstep`. Each failed before.
