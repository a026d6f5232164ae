# New: an `afresh` row freed a held lock of another name

Found by model-run outside testing, in four forms. 0.4.0 has it. `change` listed the lock as carried over, and a proceed was saved.

| Form | Cause | Fix |
|---|---|---|
| `lock = false -> a or was and pre n < 50`, with `n,afresh` | The arrow started again for `pre n`. It hid the lock's own past too, which lay behind the arrow of `was`. | `cut_locks` refuses if such an arrow is on a loop of carried state. |
| `alarm, lock = Two(..)`, with `alarm,afresh` and `lock,lock` | An equation starts afresh as a whole, and the second row was ignored. | `overruled_rows` refuses. |

To let the arrow run instead would show `pre n` as its type's zero, which no run of the model gives.

Tests: `afresh_frees_no_lock_whose_arrow_it_shares` and the next, in `carry/tests/carry/starts.rs`.

Outside testing of the fix freed a lock with `first,afresh`, since we had exempted every arrow whose own equation a row restarts. None is exempt now: `a_flag_that_starts_afresh_frees_no_old_lock`.

Still open, with no fix tried: the row that keeps the lock names only a copy of it. `afresh_is_refused_if_a_row_keeps_a_copy_of_its_equations_lock` is expected to fail.
