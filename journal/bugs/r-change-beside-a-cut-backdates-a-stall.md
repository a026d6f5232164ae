# After a change beside a cut link, a stall of 3 s was listed as 25 s

Found by model-run outside testing. 0.5.0 has it too.

- **Cause:** A recorder's host dates an outage from the start of the leader's silence, unless it has seen the streams move since. A new plan's witness has seen nothing, while the silence goes on from the old plan.
- **Fix:** The reader begins no such stall before its host took up the plan. That also mends the notes that are stored already.
- **Test:** `a_stall_under_a_new_plan_does_not_begin_with_a_silence_that_is_older`.
