# Tests that changed with the vote among recorders

| Old test | New test | What differs |
|---|---|---|
| `counts::lone_ticks_last_when_the_recorder_that_knew_of_them_comes_back`, `counts::lone_ticks_last_when_only_a_recorder_that_is_behind_comes_back` | the same names | The cuts and orders are the same. The old tests had `watch` show ticks that only one recorder knew to be saved, which a client may no longer do. Now `watch` goes to the count that two share, and no count may fall below that. Once the recorder that knew is down, no count may be below its lone count, and that count must come back, both as before. The cuts wait until the third recorder has tick 0, since `export --to 1` now needs that tick from two. |
| `rules::rule_16_so_does_a_recorder` | `rule_16_a_recorder_counts_only_receipts_for_its_own_entries` | Only the name. |
| `rules::rule_3_no_entry_is_taken_across_a_gap`, `rules::rule_16_entries_continue_only_the_log_that_they_follow` | the same | Taking out either rule now takes out rule 24's check of fetched entries too. With rule 24 in place, the harm was an unrecoverable zone, and no longer a lost entry. |
| `the_stored_bytes_change_only_with_the_version`, `a_changed_record_is_refused_or_leaves_whole_logs_with_their_settled_entries` | the same | Their sample entries had made-up digests, which a store now refuses. They have true ones. |
| `linked::rule_13_no_mark_is_taken_for_an_era_that_has_been_open` | the same | Taking out that rule now takes out rule 28's protection of an audited disk too, which prevented the same loss. This row was added by the check below, and nobody else has checked it. |

## An independent check

This check was model-run. The first three rows were compared with the tests of `18f93c1f`: each keeps its scenario, and is as strict, given that no client may show a tick on one recorder's word.
The fourth row changes only sample data.

Of the 43 outside scripts for bugs H1 to H24, 37 hold unchanged, and H24 is now among them. The script for N2 holds unchanged too.

| Script | Unchanged | With a wrapper |
|---|---|---|
| H2 `stale_past_changes_state`, H6 `backup_in_run_dir_deleted`, H11 `wiped_host_counts_as_whole_after_a_missed_change`, H14 `put_back_hosts_run_the_old_model`, H22 `killed_change_spoils_bundles` | They exit 2, since `change` now needs a confirmed migration file. | All five hold. The wrapper has `change` draft that file, confirms each row as suggested, and passes it as `--carry`. |
| H13 `stopped_copies_show_unsaved_ticks` | It exits 2, as it did on `18f93c1f`: the reader refuses the copies. That is no pass. | |

## Priorities

| Test | Now |
|---|---|
| `a_volume_that_is_late_waits_for_no_idle_processor` | [No volume waits for one](../memory-in-a-burst.md), so the choice that it tested is gone. `a_volume_is_overdue_once_the_journal_has_outgrown_two_turns_and_until_it_is_sealed` tests the same threshold, which now lowers the committing thread. |
| `nodes_on_one_core_take_real_time_priorities_if_the_kernel_allows_it` | It expects [the new ranks](../steps-with-news.md#ranks). |
