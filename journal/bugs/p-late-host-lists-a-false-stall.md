# A host that was late for a change listed a stall that never was

Found by model-run outside testing.

- **How it showed:** Two random runs listed 2.3 s, where the longest gap between saved ticks was 40 ms. No directed attempt showed it.
- **Cause:** The host led under the old plan, and only a lead of the same plan ended its stall.
- **Fix:** The saved times decide. Where they are not read, the first lead of a later plan ends the stall.
- **Test:** `the_stall_of_a_host_that_is_late_for_a_change_ends_when_the_new_plan_runs`, made from the notes of one such run.
- **Cost and limits:** None.
