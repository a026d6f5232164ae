# Inputs that an earlier release has left apart

`inputs_that_have_never_been_level_come_together_with_no_stall_and_then_stay_whole` demanded that an input go on ahead of its driver's scan. That tears scans, so [the rule is deleted](../bugs/k84-upgrade-stalls-the-input-ahead.md).

| Its part | Now |
|---|---|
| A run of `18f93c1f` does not stall after the upgrade. | `a_run_goes_on_with_them_at_once_and_so_do_its_resumption_and_its_backups`, on that release's own files |
| Inputs that are far apart with no ledger go on at once. | `inputs_that_a_restore_finds_far_apart_take_no_tick_from_two_scans` demands the opposite, as 0.5.0 did. |
| Once level, they stay whole through an outage and a restart. | `inputs_that_were_level_at_an_upgrade_stay_whole_although_their_driver_is_late`, with one more case |

`a_change_keeps_whether_an_input_has_been_level_and_reads_what_format_7_kept` went with the bit that it tested. A ledger has the bytes of format 7 again.

`inputs_that_a_release_has_let_drift_apart_are_refused_while_there_is_a_way_back` demanded that `run`, `bundle --from` and `host` refuse that store, which broke the rule that stored data opens in every later release.
The first two must now go on with no stall. `hosts_refuse_them_untouched_and_go_on_at_once_with_new_bundles` keeps the demand on `host`.
