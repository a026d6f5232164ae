# K75: a counter that is carried by proof jumps

Found by model-run outside testing of 0.5.0.

- **How it showed.** A change took a counter out of the only stream that read it, in the station that was ahead. After two more changes the counter was hundreds too high, and `verify` passed.
- **Cause.** A region with no column went into the first group. Its state was that of the later tick, and was then taken for the state at the earlier one.
- **Fix.** A region's place also follows from its memories' first ticks. It goes into the first group that has passed those, or else into a group that rests at its own tick. A change that joins it to a region that is behind is refused until that region has passed.
- **Test.** `a_counter_that_no_stream_reads_keeps_its_ticks_through_changes`, in `crates/lockstep/tests/service/far_apart.rs`.
- **Cost, and what is left.** That refusal can last as long as the lead. To refuse every change while such state is ahead was simpler, but it would have stopped repairs for the sake of a dead variable. State that has already jumped is not mended.
