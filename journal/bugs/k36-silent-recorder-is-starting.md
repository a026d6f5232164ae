# K36: `status` called a silent recorder "starting"

It was known from [the recorders' self-checks](n-self-check-blinds-status.md). It also misled us about [a recorder that hung](p-flipped-recorder-falls-silent.md), for which `status` advised waiting.

**Cause.** A recorder that had not answered was taken for one that had yet to listen.

**Fix.** One that has yet to listen refuses the connection. One that lets the question time out is now `hung`, with the words "runs, but does not answer".

**Test:** `a_recorder_that_runs_and_has_not_answered_is_not_taken_for_sound`.

The other half of K36 is open: `status` names a busy host for a slow link or disk.
