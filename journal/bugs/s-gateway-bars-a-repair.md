# After the upgrade, a Modbus gateway barred every repair

Found by model-run outside testing. It was a regression from 0.5.0, and what was left of [an earlier bug](r-links-bar-a-repair.md).

- **How it showed.** A lamp was behind a link, and both releases had accepted its gateway's map. A host with only a recorder died, and each repair failed, since that map "does not fit the new plan".
- **Cause.** The stored ages were 0.5.0's. A repair works them out anew, and so was the first to count a link's wait for its trunk. The lamp's true age was the same in both plans.
- **Fix.** If a gateway refuses the new ages of links, the repair plans again with the stored ones, by which the railway runs already. The lamps' own part of each age is still worked out anew, and checked.
- **Options.** Always keeping the stored ages is simpler, but a repair that moves a link's end to a further host would then understate that link's age for no reason. Keeping only the waits would leave the links whose age 0.5.0 had not known.
- **Test.** `a_gateway_that_has_accepted_the_stored_ages_of_links_bars_no_repair`.
- **Cost.** Such a repair plans twice. Its lamps keep the planned ages of 0.5.0 until the area's first `change`, as they would with no repair.
