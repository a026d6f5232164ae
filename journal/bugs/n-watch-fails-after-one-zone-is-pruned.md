# New: a plain `watch` failed if its stream had moved to a zone that was pruned further

Found by model-run outside testing, also in 0.4.0. A change moved a stream to another zone, and only that one was pruned, beyond the change. `watch` printed the old plan's ticks, and exited 2 at the gap. `export` began after it.

The watch chose its first tick from the earlier plans alone. For a stream with no first tick of its own, it now goes by the whole track, as `export` does.

Cost: one more question to the stream's zone at the start. If no answer comes, or the prune comes later, the watch still ends at the gap with exit code 2, and names it.

Test: `a_watch_begins_after_what_is_pruned_of_the_zone_that_its_stream_has_moved_to`, in `lockstep/tests/service/pruning.rs`.
