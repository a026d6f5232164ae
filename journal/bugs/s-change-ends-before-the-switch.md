# `change` exited 0 before any host was known to run the new plan

Found by two failures in CI: [an order whose connection was reset](r-two-failures-in-ci.md), and [five hosts that never switched](p-no-count-after-a-reboot-and-an-edit.md).

- **How it showed.** An order right after `change` met the last plan's server as that ended. And once every stream stood still after `change` had exited 0.
- **Cause.** A host may hang up as it switches, so the coordinator took a broken connection for a switch. A refusal or a time-out only gave a warning. So exit 0 meant that the recorders had decided, and no more.
- **Fix.** `change` writes the bundles, and then asks each host until it answers under the new plan, or under a later one. By then the old plan's server and recorders have ended. It warns of each host that has not answered so after 4 s. If hosts still answer under the old plan after 10 s, and the new plan cannot run without them, it exits 1 and names them.
- **Options.** Closing the old listener first would have turned the reset into a refused connection. Retries in each client would repeat orders that may have been carried out. Failing for a silent host too would make the exit code depend on whether a host dies just before or just after the command's end.
- **Tests.** `an_order_that_follows_a_change_at_once_is_carried_out` and `a_change_fails_if_the_only_host_of_a_controller_lives_and_cannot_take_the_new_plan`. Without the fix, one trial of the first failed in one of three runs, so it makes five. The test that had met the reset no longer waits before its order.
- **Cost.** One more request to each host. The command takes 4 s longer if a host dies at the switch. The streams' pause is as it was.
- **What remains.** A command of another operator that is under way at the switch can still lose its connection, as at any restart of a host.
