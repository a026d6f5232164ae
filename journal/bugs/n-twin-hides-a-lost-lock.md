# New: `change` freed a rewritten lock if another equation had the same one

Found by model-run outside testing. 0.4.0 has it too.

- **How it showed.** Points and a panel lamp each called `Latch(request, release)`. The points' call became `Lock(request, release, cancel)`, and they were free at K. Nothing was asked, or listed as dropped.
- **Cause.** An old memory was not at risk if any new one behaved as it did, in whatever equation. That excuse is for renames, which change a memory's class but not its behaviour.
- **Fix.** The excuse now holds only if the equation itself still reads that behaviour, or reads nothing but certain state.
- **What failed.** Without that last clause, two streams that swap their names were refused, as one of them becomes a constant. `a_pre_is_not_worked_out_from_names_that_have_changed_places` showed it.

Test: `an_equation_loses_its_lock_although_another_has_the_same`.
