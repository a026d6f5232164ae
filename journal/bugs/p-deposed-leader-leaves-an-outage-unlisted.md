# Outages were unlisted if the leader was deposed in their first second

Found by model-run outside testing.

- **How it showed:** With datagrams 300 to 600 ms late, streams stood for up to 7 s at a time, and `events` exited 0 with no stall. A `switch` did the same.
- **Cause:** Only an instance that had led for a second of a stall noted it. This was the seventh way in which the notes had missed or misdated an outage.
- **Fix:** [The saved times decide](../outages-from-saved-times.md).
- **Test:** `an_outage_that_no_host_has_noted_has_its_saved_length_after_a_change_and_a_prune`, and `tools/monitor/src/events/tests/saved.rs`. In the outside script, all five true gaps were listed to a tenth of a second.
- **Where the times are gone:** After `--keep`, or beside a wrong clock, `events` lists a `gap` for each second or more with no leader or only short leads, unless a noted stall covers it. The tests are `the_notes_alone_have_a_gap_…`.
- **An earlier wrong clock:** Model-run outside testing found that no time is believed for as long before and after a step as the step was large, so that such outages were missing minutes later too. Now only the true dates of the error and those that the clock showed are in doubt, unless all clocks have leapt: `a_clock_that_was_wrong_for_a_moment_leaves_the_times_of_a_later_outage_alone`.
- **What failed:** We first counted the time from standing down to the next lead as a stall. That missed short leads which commit nothing, needed three more conditions, and could invent a stall behind a paused supervisor.
- **Cost and limits:** A gap makes `events` exit 1 even if the streams did move. `status` lists neither the outage nor the gap afterwards.
