# Tests that the fixes of 0.5.0's access bugs outdated

The first three are in `crates/lockstep/tests/service/operators.rs`.

| Test | What has changed, and why |
|---|---|
| `hosts_hold_a_bundle_to_its_rights_and_name_it_in_events_also_after_a_change` | It demanded that a host list a desk's report of a `set` that was never given, which was [a bug](../bugs/k137-reports-blind-status.md). It now demands 409. That a client cannot choose the event's name is shown by a `switch`. |
| `a_revocation_holds_on_hosts_that_were_down_or_frozen_or_have_lost_their_disks` | Its `revoke` with a keeper down [now exits 1](../revocation-quorum.md). Every refusal after that is demanded as before. A second bundle keeps the case of exit 0 with a frozen host. |
| `a_keeper_on_an_empty_or_old_disk_and_one_that_missed_a_revocation_take_no_command_together` | Its `revoke` exits 1 likewise. The rest is unchanged. |
| The outside script `revoked_bundle_prunes_a_stopped_host` | It needs that exit 0, and so cannot set its case up. `a_stopped_host_that_missed_a_revocation_is_not_pruned_by_that_bundle` has its steps, and demands the refusal even after exit 1. |
| `replace_revokes_the_old_keys_of_two_hosts_of_a_zone_at_once` | Its second `replace` cannot tell the first new machine, which has yet to start. It now [names that host](../bugs/p-replace-claims-a-revocation.md), where it said "is revoked". Only the expected text has changed. |
