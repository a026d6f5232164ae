# A recorder that had missed an era left a standby unheard

Found by model-run outside testing of 0.5.0. The third recorder was cut off from its peers, which restarted. None of 11 trains that only the standby's driver saw was latched, and the signal stayed Green with no alarm. A needed takeover never came either.

## Cause

A standby seals its cells for the leader's era. It took that era from the one status with the highest promise, and a tie went to the last seat. The stale recorder tied, since the standby itself tells it each promise.

## Fix

Among the highest promises, it takes the era that two recorders show, or else that of the recorder with the later log. An alert counts only if two recorders give it in one era. Requiring two recorders for the era too would silence a standby that hears only one.

## Test

`a_standby_does_not_follow_a_recorder_that_has_missed_an_era`
