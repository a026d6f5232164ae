# A stall that lasted through a change was listed twice

Found by model-run outside testing, with a dead driver and a change that went round it.

- **Cause:** The new plan's times begin with its first value, which ended the stall. So its note counted as one of which the times know nothing, beside the lull across the change.
- **Fix:** A lull that is listed decides on every note that begins within it.
- **Test:** `a_note_from_before_the_known_times_is_not_listed_beside_the_lull_that_covers_it`.
