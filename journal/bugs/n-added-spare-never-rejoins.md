# New: a spare host that `change` added never finds the plan again after losing its data

Found by model-run outside testing during the fixes. It is open.

`admit` in `provision/src/next_plan.rs` writes a bundle that knows no other host, and nobody greets a host with which it shares no cells. The deployment stays `degraded` until
that host is given its bundle again from `bundles`. No fix was tried.

Test, expected to fail: `a_spare_host_that_a_change_has_added_finds_the_plan_after_a_wipe`, in `crates/lockstep/tests/service/known_issues.rs`.
