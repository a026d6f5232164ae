# The control centre's tests under load

These failed, or could be seen to race, with eight tests and a browser on three cores. None changed its workload or a limit of the product.

| Test | What went wrong | Now |
|---|---|---|
| `an_id_of_many_signals_is_told_of_another_history` | In 3 of 9 runs, reading a stopped run took over a second, and the true lines `stalled` and `resumed` were counted as values. | It asks for no stalls. The count is the same. |
| `a_substitute_is_marked_and_is_a_change_although_its_value_is_the_same` | The same, once, in the output of `watch`. | The same. |
| `a_zone_that_is_out_keeps_no_other_from_a_new_client_…` | The sound zone had one second to give a value. It was not seen to fail. | It waits for that value while the other zone stays out, which must still give none. |
| OPC UA's writes | A server that is held up for half a second rightly refuses all writes for a moment. | A write that was "never set" is sent again. The answer that follows must be the same as before, and the test of a pause still expects the refusal. |
| The page at 1280 by 800 | News rebuilds a list, and items that are being measured then count as out of sight. It was not seen to fail. | It measures again. The counts are the same. |
| The page's declared alarm | Once in 28 runs, its past never showed the alarm's turn. The page reads the past once, and we did not catch what it said in its place. | It presses Latest after 5 s, and prints what the page had said. The click must still open that signal's past. |
