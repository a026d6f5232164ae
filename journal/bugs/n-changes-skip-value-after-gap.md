# New: `changes=true` left out the first value after a gap

Found by reading, in model-run outside testing. If a stream was dropped or stopped and later went on with the value that it last had, `/v1/values?changes=true` sent `stopped` and then nothing.
So the client took the stream for ended. The last value is now forgotten at a `stopped` event, at no cost.

Test: `a_value_that_follows_a_gap_is_a_change_although_it_equals_the_last`, in `tests/cluster/console.rs`.
