# K144: a restart ended an outage in `events`

Found by model-run outside testing.

- **How it showed:** An outage of 15 s was listed as 3 s, since its controllers' host was restarted after 3 s.
- **Cause:** A stop closed the host's stalls as if the streams had moved, and the next boot noted nothing of an instance that had not run.
- **Fix:** A stop leaves a stall's end unseen. The reader counts the time from the end of a leader's host to the controller's next term, if some host lived through it.
- **Test:** `an_outage_lasts_through_restarts_of_the_leaders_host`, and `neither_a_stop_of_all_hosts_nor_one_that_a_standby_makes_up_for_is_an_outage`.
- **Cost and limits:** `status` has only the latest observations, and may lack the term that ended such a time, so it says `at least 3 s`. So does `events` once `--keep` has dropped the day on which the lead began. `events --from` reads all days if its window has a start. Noting a stall for each slow boot was rejected: it makes an outage of every start, and an instance of a pair that has heard no recorder cannot tell whether it should lead.
