# New, and open: just after a resume, a train that the standby has told of is missed if its host dies

Found by model-run outside testing of [the fix for questions that were dated too late](n-question-dated-too-late.md), in 6 of 6 runs. No fix has been tried.

A quarter of a second after a resume, only the standby's driver saw a train, and its host was killed 40 to 50 ms later. Three seconds after the resume, the same train was latched.

By reading, the leader cannot date a question until two readings of the standby's clock have had about the same delay, and the first after a start is late. It then waits for a repeat that never comes. The fix before that one latched
this train, and invented others. Latching an undated question that is not repeated may be the cure.

`a_train_that_is_told_of_just_after_a_resume_is_latched` is expected to fail.
