# A `watch` on a copy of the client bundle stood for a second at a change

Found by model-run outside testing. One change in eight gave a false `stalled`, and on a read-only copy the watch stood for good with no cause.

- **Cause:** The bundle asked for a later plan once a second. The watch was refused at once for its old plan, and dropped that answer.
- **Fix:** That refusal now wakes the bundle's thread. If the bundle cannot be written, the watch ends and says so.
- **Regression:** It first ended at once, also where `change` was about to write that very bundle. Model-run outside testing found that. It now waits 8 s for another writer: `a_bundle_that_cannot_be_written_is_given_up_only_once_others_have_had_time_to_write_it`.
- **Test:** `a_watch_on_a_copy_of_the_bundle_hurries_the_next_plan_into_that_copy`.
