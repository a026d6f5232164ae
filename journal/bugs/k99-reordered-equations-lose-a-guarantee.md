# K99: swapped equations ended a guarantee

Model-run outside testing of 0.5.0 found it, with the script `reordered_equations_lose_a_guarantee`. After two equations were swapped, a guarantee was never evaluated again, and `verify` exited 0 when it broke.

**Cause.** A call's properties went on only if its running memories agreed position by position.

**Fix.** [That comparison is gone](../histories-of-properties.md). A change that would end a property's evaluation needs a confirmed row.

**Test:** `a_ghost_stays_with_its_signal_whatever_is_reordered_renamed_or_added` in `carry/tests/carry/properties.rs`.
