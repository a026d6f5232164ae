# New: `locked,true` was accepted, and the lock was free

Found by model-run outside testing.

A clocked lock was written `pre (q and not r)`. A clocked `pre` can be worked out only if all that it reads is given, and `r` was not. It then started afresh, and counted as the user's word, so nothing asked.

Only `afresh` is now the user's word for that. A `pre` that has a past or a clock, and reads both given and unknown values, is asked about.

Test: `a_lock_that_remembers_an_expression_is_not_freed_by_a_row`.
