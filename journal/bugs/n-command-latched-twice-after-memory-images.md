# New: a command was latched twice after nodes went back with their memory

Found by the simulator. It is open, and its cause is not known.

- **How it showed.** Seed 88 of `nodes_that_go_back_with_their_memory_leave_one_history_or_a_zone_that_is_named` failed with "the command of request 256 is not latched at most once".
  That was on a draft of [rule 28](../../docs/internals/faulty-recorder.md#the-log), and on every run of that draft.
- **Why no test shows it now.** The seed passed once other changes had been merged, with rule 28 and with each of its parts taken out. Nobody has shown that any of those changes mends it, so the seed has probably just taken another course.
- **What to try.** Run many more seeds of `scenario::run_with_images` with standbys.
