# A host that rebooted early on the new protocol could bar the upgrade

Found by model-run outside testing of the upgrade from 0.5.0.

- **How it showed.** A repair or a change went on without that host. `upgrade --stop` then failed each time, since the host refused a caller of another plan.
- **Cause.** The host can fetch the plan only once the others speak its protocol, and the command asked it for its builds first.
- **Fix.** A host also says its builds on a route that is for any plan and only its own protocol. So a bundle that is itself behind is still refused by the hosts of the earlier protocol, and no order reaches a host of another plan.
- **Test.** `a_host_says_its_builds_to_a_caller_of_another_plan_on_a_route_that_takes_no_order`. The whole case needs the binary of 0.5.0.
