# New: a cursor forgot all that it had printed before a gap in its stream

Found by model-run outside testing, also in 0.4.0. One change dropped a stream and another brought it back. A restore then gave other values to ticks before that gap, and the same ones after it. The cursor went on with exit code 0.

A bookmark began afresh whenever a value did not follow the last one, as also after a mended stream. It now moves over the gap, whose ticks add nothing to its digests.
A resumed watch therefore reads across old gaps, and leaves out their `stopped` events, which its client has had.

Tests: `a_cursor_is_told_of_a_history_that_differs_only_before_a_gap_in_its_stream`, in `lockstep/tests/cluster/cursors.rs`, and `client/src/watch/rereading.rs` for gaps of many lengths.
