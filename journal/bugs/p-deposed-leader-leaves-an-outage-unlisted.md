# Outages were unlisted if the leader was deposed in their first second

Found by model-run outside testing.

- **How it showed:** With datagrams 300 to 600 ms late, streams stood for up to 7 s at a time, and `events` exited 0 with no stall. A `switch` did the same.
- **Cause:** Only an instance that had led for a second of a stall noted it. This was the seventh way in which the notes had missed or misdated an outage.
- **Fix:** [The saved times decide](../outages-from-saved-times.md).
- **Test:** `an_outage_that_no_host_has_noted_has_its_saved_length_after_a_change_and_a_prune`, and `tools/monitor/src/events/tests/saved.rs`. In the outside script, all five true gaps were listed to a tenth of a second.
- **Cost and limits:** Such an outage is still unlisted where the times are not used, as after `--keep` has dropped them, and in `status`. `the_notes_alone_have_the_time_from_a_leaders_standing_down_to_the_next_lead` shows that, and is expected to fail.
