# K143: an outage under standbys vanished when it ended

Found by model-run outside testing.

- **How it showed:** Once the recorders were back, `events` had no stall for controllers whose standbys had led.
- **Cause:** The reader dropped the stalls of an instance that stood down unless the other had a takeover. After a new era the home leads with no takeover.
- **Fix:** A host notes each term in which an instance runs. A stall lasts until the next term of either instance.
- **Test:** `the_stall_of_a_standby_that_stands_down_lasts_until_either_instance_leads`, and `an_instance_tells_when_it_runs_after_a_start_and_after_it_has_stood_by`.
- **Cost and limits:** About 250 bytes for each controller at each start, and for each pair at each new term. The first fix assumed that the standby is elected again, and the script still failed: the logbooks showed the home leading. That move of the lead is still no `takeover` event.
