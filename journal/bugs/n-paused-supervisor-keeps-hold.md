# New: a paused supervisor keeps the hold of an interrupted `change`

Found by model-run outside testing during the fixes. It is open.

Only the supervisor ends a hold. If it is paused after `change` has set one, its controllers stay held and go on beating, so no standby takes over. The railway stands
for the whole pause, and `status` says that no stream waits on that host.

No fix was built. The hold's file could carry its end, for the controllers to heed. But a hold must outlast a decision, and a supervisor may be paused just then, so
that needs the simulator first.

Test, expected to fail: `the_hold_of_a_killed_change_ends_on_a_host_whose_supervisor_is_paused`, in `crates/lockstep/tests/service/known_issues.rs`.
