# New: a new stream's timer began expired if any stream was dropped

Found by model-run outside testing. 0.4.0 has it.

With `uptime = Up()` in the old model, a new `ready = Up() > 100` was true at K if the same change dropped another stream. Any new stream may then be the dropped one under another name, so its count was paired with the old one.

To start it at zero would be a guess too, for a stream that is renamed and edited. `borrowed_counts` asks, unless the new stream behaves as the dropped one did.

Test: `a_new_streams_timer_does_not_take_an_old_count_because_a_stream_is_dropped`.

Outside testing of the fix found that `*,*` passed for an answer. Only a row that names an old variable for the count does now: `a_row_for_all_names_gives_a_new_timer_no_old_count`.
