# K164: a wiped host refused its bundle of `18f93c1f`

Found by model-run outside testing of 0.5.0.

- **How it showed.** The host exited 2 over a plan that a change had long replaced.
- **Cause.** The plan's report cells were checked before the host could hear of a later plan.
- **Fix.** The host first asks its neighbours whether they run a later plan. If so it starts with no controller, and fetches that. A wiped host waits until one answers. Each plan that a host takes up is now checked, not only the first.
- **Test.** `a_wiped_host_whose_bundle_has_such_a_plan_fetches_a_later_one`.
