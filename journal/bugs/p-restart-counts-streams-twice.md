# A stall counted more streams than the model has

Found by model-run outside testing.

- **How it showed:** "10 streams stalled", of 8, when a host restarted in an outage.
- **Cause:** The first boot's stall went on until the next lead, the second boot's began before that, and a line added up all that one host had seen.
- **Fix:** The saved times give the count. Notes are added up only within one boot.
- **Test:** `streams_that_two_boots_of_a_host_saw_stand_still_count_once`.
- **Cost and limits:** None.
