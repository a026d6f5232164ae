# A backup that overlapped a change had no events

Found by model-run outside testing.

- **How it showed:** `backup` exited 0 in silence. Its `events` had no start, crash or operator's name, and dated its gaps at the backup.
- **Cause:** A backup takes the events last, as a client of the plan with which it began. The hosts refused that plan by then, and each refusal was only noted as a silent host.
- **Fix:** A logbook is of all plans, so hosts give it to a caller of any plan. A backup warns of each silent host, and fails if none answers. The gap of a host of which it has nothing begins at the first event.
- **Test:** `a_backup_that_a_change_overtakes_gets_the_events_and_fails_if_no_host_answers`, and `all_that_a_host_ever_saw_may_be_missing_from_a_backup_that_has_nothing_of_it`.
- **Cost and limits:** None. Following the change and asking again was the other way, but hosts change at different moments, so that would need retries.
