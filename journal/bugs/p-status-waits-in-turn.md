# `status` took 1.3 s if hosts fell silent in turn

Found by model-run outside testing.

- **How it showed:** One host was frozen, and the others froze during the survey.
- **Cause:** Each of three rounds had a patience of 400 ms of its own.
- **Fix:** Once a survey is 600 ms old, a later round waits only 200 ms, and leaves out those that have missed a round. The recorders' time to confirm counts from the last answer, not from the end of the wait for a silent host.
- **Test:** `the_waits_for_servers_that_fall_silent_in_turn_do_not_add_up`.
- **Cost and limits:** Beside a silent host, a recorder that takes over 200 ms for its second answer leaves a count unknown.
