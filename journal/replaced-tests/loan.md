# Tests that changed with the loan of a priority

| Old test | New test | What differs |
|---|---|---|
| `a_volume_is_overdue_once_the_journal_has_outgrown_two_turns_and_until_it_is_sealed` | `a_store_fills_up_by_the_bytes_of_its_entries_and_until_they_are_sealed` | The measure is now what memory holds. A checkpoint with no volume must not reset it. |
| `the_times_of_all_columns_cost_one_pass_over_the_log` | the same | A tick's 50,000 values come in entries of 200, since an encoder now has room for no more than a real entry. |
