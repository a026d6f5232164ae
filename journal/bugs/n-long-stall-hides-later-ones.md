# New: while one stall lasted, `events` hid each later one

Found by model-run outside testing. With one region down, a pause in another was folded into the first stall, with that one's date and cause. `events --from` did not list it.

All stalls that overlapped were one event, since a stall spreads from controller to controller. One now joins only if it begins within 2 s of the last that has joined.
So a stall that spreads more slowly is listed in parts, and the later ones may have no cause. Model-run outside testing saw that with `--ride 128`. It stays, since a hidden
stall is worse, and no host records on whom a controller waits. `but_one_that_spreads_slowly_is_one_event` is expected to fail.

Test: `a_stall_that_lasts_hides_no_later_one_of_another_controller`.

Still open: a host records only when all of an instance's streams move again, and when all of its inputs have readings. So later stalls or substitutions of one controller get the span of one that goes on.
A fix needs new kinds of record, and was not tried. `nor_is_an_input_that_fails_later_dated_by_another_of_its_controller` is expected to fail.
