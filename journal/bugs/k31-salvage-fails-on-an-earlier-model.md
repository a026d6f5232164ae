# K31: a salvage failed on an earlier model's lost volume

Known from our own tests for a present model with no tick. Model-run outside testing then showed it on any railway whose regions are apart.

- **Cause:** A salvage went on from a base, which has one tick for all regions, beyond the lost volume's last tick. A region that lags may not come to that tick for days.
- **Fix:** With no such base, the backup forgets the earlier models and begins with the next one's first state, which has each region at its own tick.
- **Rejected:** A base for each region, as in [the floor through changes](../floor-through-changes.md).
- **Cost:** Such a backup lists no earlier model or plan, so cursors and events of those are no longer matched to it.
- **With `--keep`:** The first fix failed if the floor was between the first ticks of that model's regions. But the base has that model's state too, with each region at the floor or at its own later tick, so the backup now keeps it.
- **Left:** The choice between two histories with no link to either still goes by the recorders' clocks, since a volume does not name its history.
- **Test:** `a_salvage_begins_with_the_next_model_although_a_region_has_yet_to_reach_the_lost_volumes_ticks`, and `…_although_the_floor_is_between_its_first_ticks`.
