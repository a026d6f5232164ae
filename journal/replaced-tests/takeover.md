# Tests of takeovers that were replaced

## `cuts::nothing_moves_if_the_standby_is_no_better_off`

When both paused instances of the middle controller wake, its standby may take over. The test allowed that, and then asked for 30 s with no takeover. A lead now [goes home](../going-home.md) in that time.
If the standby leads, the test now requires exactly one takeover, which ends at the home, and then the same 30 s without any. Its other checks are unchanged.

## Exact times in `quorum`

A leader that resigns now runs on for 60 ms more, so `a_leader_that_resigns_runs_on_until_the_other_has_echoed_and_needs_no_time_out` expects the change three triggers later, under a new name.
The detector's tests expect an earlier alert where patience has risen. Their time-outs are unchanged.
