# New: `/v1/past` left out a gap with which a stream began

Found by model-run outside testing. No release has it.

- **How it showed.** A stream had ended before a prune's tick, before the floor or at tick 0, and a change took it up again. The page covered the ticks between, and listed no gap.
- **Cause.** Gaps were taken between the pieces that have values, while `first` and `from` came from the empty piece before them.
- **Fix.** That piece bounds a gap too. It costs nothing.
- **Test.** `the_past_of_a_stream_that_begins_with_a_gap_lists_it` failed before.
