# New: an `afresh` row freed a held lock of another name

Found by model-run outside testing, in four forms. 0.4.0 has it. `change` listed the lock as carried over, and a proceed was saved.

| Form | Cause | Fix |
|---|---|---|
| `lock = false -> a or was and pre n < 50`, with `n,afresh` | The arrow started again for `pre n`. It hid the lock's own past too, which lay behind the arrow of `was`. | `cut_locks` refuses if such an arrow is on a loop of carried state. |
| `alarm, lock = Two(..)`, with `alarm,afresh` and `lock,lock` | An equation starts afresh as a whole, and the second row was ignored. | `overruled_rows` refuses. |

To let the arrow run instead would show `pre n` as its type's zero, which no run of the model gives.

Tests: `afresh_frees_no_lock_whose_arrow_it_shares` and the next, in `carry/tests/carry/starts.rs`.

Outside testing of the fix freed a lock with `first,afresh`, since we had exempted every arrow whose own equation a row restarts. None is exempt now: `a_flag_that_starts_afresh_frees_no_old_lock`.

Three more forms:

| Form | Fix | Test |
|---|---|---|
| The row that keeps the lock names only a copy of it. | `overruled_rows` follows restarted state to any row that keeps a reader, unless the way leads through a name that is `afresh`. | `afresh_is_refused_if_a_row_keeps_a_copy_of_its_equations_lock` |
| `pre (lock and n < 50)` started afresh with `n`. Found by reading. | Such a `pre` is asked about if it reads another old variable. | `nor_does_afresh_for_a_count_under_the_same_pre` |
| `l[0],afresh` did too little, as the array shares its `->` or its call. | `unmet_rows` refuses. | `afresh_is_refused_for_a_part_of_an_equation_that_goes_on` |

That fix left inputs out, and outside testing freed a lock under a train through `pre (hold or occupied)`, with `hold,afresh`. An old input now counts too, so such a `pre` takes a value.
Counting it everywhere also refused a new `Latch(first, release)` with `first,afresh`, which has no past to lose. So a new `pre` that reads itself is left out. Test: `nor_does_afresh_for_a_flag_that_shares_a_pre_with_an_input`.
