# Tests that changed with the vote among recorders

| Old test | New test | What differs |
|---|---|---|
| `counts::lone_ticks_last_when_the_recorder_that_knew_of_them_comes_back`, `counts::lone_ticks_last_when_only_a_recorder_that_is_behind_comes_back` | the same names | The cuts and orders are the same. The old tests had `watch` show ticks that only one recorder knew to be saved, which a client may no longer do. Now `watch` goes to the count that two share, and no count may fall below that. Once the recorder that knew is down, no count may be below its lone count, and that count must come back, both as before. The cuts wait until the third recorder has tick 0, since `export --to 1` now needs that tick from two. |
| `rules::rule_16_so_does_a_recorder` | `rule_16_a_recorder_counts_only_receipts_for_its_own_entries` | Only the name. |
| `rules::rule_3_no_entry_is_taken_across_a_gap`, `rules::rule_16_entries_continue_only_the_log_that_they_follow` | the same | Taking out either rule now takes out rule 24's check of fetched entries too. With rule 24 in place, the harm was an unrecoverable zone, and no longer a lost entry. |
| `the_stored_bytes_change_only_with_the_version`, `a_changed_record_is_refused_or_leaves_whole_logs_with_their_settled_entries` | the same | Their sample entries had made-up digests, which a store now refuses. They have true ones. |
