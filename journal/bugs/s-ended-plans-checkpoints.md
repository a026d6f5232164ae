# A replay of a plan that had ended began from a checkpoint that nobody had compared

Found by listing what was still trusted after [K110](k110-checkers-bad-bit.md).

- **How it showed:** With one bit changed in a checkpoint as 0.5.0 stored it, `replay` was right until the next `change`, and printed a wrong count after it. `--keep` would have made that checkpoint the base, and a salvage closed its backup with the wrong count.
- **Cause:** In a plan that had ended, and in any salvage, a checkpoint counted without an endorsement. We had argued that the next plan began from the closing state in any case, which says nothing of the ticks before it.
- **Fix:** Such a checkpoint no longer counts. The floor may still stop at its tick, with a state that is worked out from the state before, which the seconder does too. A salvage takes it only in place of lost inputs.
- **Rejected:** Leaving the floor at the start of such a plan, which could double what `--keep` keeps. And one replay to wherever the floor is due, which could outlast the seconder's ten minutes. So it moves by ten minutes of ticks at a step.
- **Cost:** A `replay` within such a plan begins at the plan's first tick, and so does a salvage.
- **Tests:** `a_wrong_checkpoint_that_an_earlier_release_has_stored_is_passed_over`, and `a_salvage_passes_over_a_wrong_checkpoint_of_an_earlier_release_if_it_has_the_inputs`.

## What stays

| State of 0.5.0 | Its second source |
|---|---|
| A base | [The history has none](r-backup-ends-in-a-wrong-state.md#what-stays-the-base-that-050-stored). The same holds for a checkpoint behind lost inputs. |
| The state that one of its changes or restores gave to the controllers | The inputs give the state that the controllers should have had. But they have run on the other, and their saved values follow from it, so a replay must begin there too. Nothing can mend that afterwards. |
| A property's own memories at the end of a plan | A replay of all plans since the floor, which each start of the checker, each change and each repair would wait for until the first new checkpoint. These memories reach no controller, so we left that replay to `verify`. |
