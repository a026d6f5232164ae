# A2: a window by time moved in silence, and `export` had holes after `prune`

Found by model-run outside testing of 0.4.0.

- A time among pruned or dropped ticks gave the first tick that was left, as if nothing had been stored before it. `replay` then printed no
  row, or other rows, and exited 0. Such a time is now refused. Naming an input first still gives it to `replay`, since inputs are not pruned.
  I did not have `replay` pick an input by itself: one of another region would give other ticks.
- `export` began at the least of its columns' first ticks, so a stream that had ended early, or a zone that was not pruned yet, made empty
  cells of the others' pruned ticks. It now begins where no column has lost a tick.

Looking for the same mistake found `--to` with no `--from`. If all of that window was gone, `export`, `replay` and `watch` printed nothing and
exited 0. They now exit 2.

There is no cost. `tests/service/windows.rs` shows all three, and `cluster/retyping.rs` checks the same across changes.
