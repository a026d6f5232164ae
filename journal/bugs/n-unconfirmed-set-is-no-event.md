# New: a `set` that times out and is latched later is not in `events`

Found by model-run outside testing during the fixes. It is open.

The client writes the event, and only once the value is confirmed (`client/src/set.rs`). The value itself is in the history. No fix was tried.

Test, expected to fail: `a_set_that_is_latched_after_its_time_out_is_an_event`, in `crates/lockstep/tests/service/known_issues.rs`.
