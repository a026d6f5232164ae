# New: while one stall lasted, `events` hid each later one

Found by model-run outside testing. With one region down, a pause in another was folded into the first stall, with that one's date and cause. `events --from` did not list it.

All stalls that overlapped were one event, since a stall spreads from controller to controller. The first fix joined a stall only if it began within 2 s of the last.
That split a stall which spread more slowly, as with `--ride 128`, and later stalls or substitutions of one controller still got the span of an earlier one.

No window can do both, so hosts now record what each stall waits for, and the start and end of each spell and each input. [The design](../events-without-guesses.md) has the rest.

Tests: `a_stall_that_lasts_hides_no_later_one_of_another_controller`, `a_stall_that_spreads_slowly_is_one_event`, `an_input_that_fails_later_is_not_dated_by_another_of_its_controller`.
