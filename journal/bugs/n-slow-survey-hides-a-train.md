# New: one slow host made a move take its new host's train for an earlier one

Found by model-run outside testing of [an earlier fix](n-move-drops-the-new-hosts-trains.md). A train left a track, and 0.8 s later only the new standby's driver reported another. A host with no part in the move was paused just then. The second train was in no tick.

The new host counted the age of the last logged train back from when it was told, which was 2 s after the old hosts had answered. It now counts back from its mark, which comes before their answers.

The cost is that [a slow survey repeats short trains](n-slow-move-repeats-trains.md).

The test in `crates/core/protocol/src/field/handover.rs` failed before. It had expected the opposite of a train that may or may not be logged.
