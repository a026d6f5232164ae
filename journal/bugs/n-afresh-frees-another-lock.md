# New: an `afresh` row freed a held lock of another name

Found by model-run outside testing, in four forms. 0.4.0 has it. `change` listed the lock as carried over, and a proceed was saved.

| Form | Cause | Fix |
|---|---|---|
| `lock = false -> a or was and pre n < 50`, with `n,afresh` | The arrow started again for `pre n`. It hid the lock's own past too, which lay behind the arrow of `was`. | `cut_locks` refuses if such an arrow is on a loop of carried state. |
| `alarm, lock = Two(..)`, with `alarm,afresh` and `lock,lock` | An equation starts afresh as a whole, and the second row was ignored. | `overruled_rows` refuses. |

To let the arrow run instead would show `pre n` as its type's zero, which no run of the model gives.

Tests: `afresh_frees_no_lock_whose_arrow_it_shares` and the next, in `carry/tests/carry/starts.rs`.
