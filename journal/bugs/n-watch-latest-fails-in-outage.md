# New: `watch --latest --cursor` failed if it resumed while its zone was down

Found by model-run outside testing, also in 0.4.0. It exited 1 after 5 s, where it should have reported a stall and waited.

It asked for the latest tick of every stream, also of those whose place the cursor had. It now asks only for the others. For those it [waits](n-watch-in-outage-reports-a-loss.md).

Test: `a_cursor_that_began_at_the_latest_tick_resumes_in_an_outage`, in `lockstep/tests/cluster/cursors.rs`.
