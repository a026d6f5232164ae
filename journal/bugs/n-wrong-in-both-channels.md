# New: a bad processor could make both channels agree on a wrong result

Rank 1. The simulator found the first form, and a model-run review of its fix found the others.

| How it showed | Test |
|---|---|
| `not a or c` was wrongly true. | `the_channels_never_agree_on_a_wrong_result_of_two_operations` |
| A value was wrongly undefined, or an `if` gave a wrong value. | `on_a_bad_processor_each_of_channel_bs_rows_is_right_until_it_objects` |
| A standby that replayed its log let out a wrong entry. | `a_bad_processor_that_replays_a_log_stops_no_stream` |

Channel B now does each operation in two ways, and the process ends if they differ. [The decision](../wrong-in-both-channels.md) has the causes and the options.
