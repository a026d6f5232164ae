# New: a new edge detector saw an edge that never was

Found by model-run outside testing during the fixes.

- **How it showed.** A detector that was added in a `condact`, or that looked two ticks back, fired at K on a steady input and freed a lock.
- **Cause.** A checkpoint has one tick of the past. A `pre` that needed more, or the last tick of a clock, started afresh like a new lock.
- **Fix.** `delays.rs` tells the two apart. New state that reads itself starts as at tick 0. A new `pre` that only delays old variables is refused by name. So is one that
  mixes them with a new input. At first that was so only if an old stream read it, and further outside testing showed the false edge in a new stream
  (`a_new_stream_sees_no_false_edge_of_an_old_and_a_new_input`).
- **Considered.** Working it out when the clock is on at K - 1. But the plan needs to know how each memory begins before K is chosen.
- **Left as it is.** A detector of *new* state, such as the edge of a new timer, starts as at tick 0 with that state.
- **Cost.** Such an edit needs a row. The random edits' tests refuse 0 of 1,200 ordinary edits, and 2 of 400 that change the meaning.
- **Test.** `a_new_delay_of_old_variables_whose_past_is_not_known_is_refused` in `plan/carry/tests/carry/pasts.rs`. Its case of a new input first used a nested node, whose
  parameter was an old variable, so the `pre` was rightly worked out.
