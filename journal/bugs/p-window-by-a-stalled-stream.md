# New: a window of times was empty if the first stream was stalled then

Found by model-run outside testing.

## How it showed

One station was paused while a train passed another. `export` and `replay` of those seconds exited 0 with no row.

## Cause

A column counted as under way if it had any tick before the time and might get another. Both times became the tick at which it had stalled.

## Fix

A time counts by the first column that was moving then. If none was, it counts by the one that stood still for the shortest time. Two times that count by different columns give a window that is wide enough for both. All columns are bisected together, since a time in an outage now needs them all.

## Test

`a_time_does_not_count_by_a_stream_that_was_stalled_then` in `crates/lockstep/tests/service/windows.rs`.
