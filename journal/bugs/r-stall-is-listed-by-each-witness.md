# One stall was listed once for each recorder's host that saw it

Found by model-run outside testing, after a power cut from which the hosts came back over a second apart.

- **Cause:** Each witness dates the stall from its own start, and the lines joined only those that began together. No saved time decides across a stop of all hosts.
- **Fix:** Witnessed stalls of one controller, plan and leader's host that overlap or touch are one. Overlap alone was not enough: a witness took the old ticks of a recorder that had just started for progress, and began its stall anew.
- **A regression:** The joined stall first took the latest of its witnesses' ends. Model-run outside testing paused one, which made two stalls of 4 s one of 23 s. It now takes the first end that any has seen: `a_witness_that_sleeps_through_the_end_of_a_stall_does_not_join_it_to_the_next`.
- **Left:** The outside script also wants one line for a controller whose own host is 2 s late, and which then waits for a later host. It has two: a witness's, for both its streams until its host was back, and that host's own, for the one stream that then waited. Both are true, and they overlap only by the witness's half second, so we did not join them. `a_stall_that_goes_on_after_its_host_is_back_has_one_line` is expected to fail.
- **Test:** `a_stall_that_several_hosts_have_witnessed_from_different_times_has_one_line`.
- **Since:** [Only the recorders' hosts tell of stalls](../outages-from-the-recorders-hosts.md), so that controller has one line, and those tests have been replaced.
