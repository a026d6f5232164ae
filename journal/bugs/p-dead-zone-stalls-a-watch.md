# A dead zone held up a watch of other zones, and a stall was reported late

Found by model-run outside testing of 0.5.0.

- **How it showed:** After a change, with one zone's hosts off, a resumed `watch` printed none of the 797 ticks that the other zone saved. With no recorder answering, it reported the stall after 6 s instead of 1 s.
- **Cause:** Earlier plans were read one page for all zones, on the thread that times stalls, and no stream was followed until all of that was done.
- **Fix:** Each zone's streams read their past in a lane with its own thread, and are followed as soon as that lane ends. Streams that also need a second zone have a second lane.
- **Rejected:** A lane for each set of zones that a stream needs, since a change that moves many streams would make hundreds of threads.
- **Limit:** A watch with no first tick reports no stall until it has asked where to begin.
- **Tests:** `a_dead_zone_holds_up_no_other_zones_past_or_present_in_a_watch` and `a_watch_that_begins_in_an_outage_after_a_change_reports_the_stall_before_its_questions_fail`.
