# A6: a cursor reported a loss that never was, or repeated minutes of values

Found by model-run outside testing of 0.4.0.

A digest was of constructors' positions in the present type, so a change that reordered an enum made every cursor report lost ticks. Since
[A1](a1-watch-skips-ticks.md), a watch has each value as it was saved, and that never changes. We took its bits to be enough, but [a digest needs its text](n-cursor-takes-green-for-yellow.md). A
bookmark of 0.4.0 is in the type that its watch began with, which it does not name. It is compared in each type that the stream has had.

The cursor was noted only after a whole poll, which is up to a million values of history. With a cursor, `watch` now prints and notes 256 at
a time, which costs a flush for each.

`tests/cluster/retyping.rs` and `cluster/cursors.rs` show them, and `client/src/watch/rereading.rs` the older bookmarks.
