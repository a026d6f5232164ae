# New: a new call freed a lock that held itself through it

Found by model-run outside testing. 0.4.0 has it.

`lock = a or (false -> pre lock)` became `lock = a or Unless(false -> pre lock, cancel)`, with no carry file. The call's own `->` started afresh for its `pre cancel`, and hid the lock's past for one tick.

The cause and the fix are those of [the `afresh` row that did the same](n-afresh-frees-another-lock.md). Our first version of that fix looked only at arrows that a row had restarted.

Test: `a_new_call_frees_no_lock_that_holds_itself_through_it`.
