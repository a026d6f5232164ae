# Regression: a time in an outage went by a stream that had stayed down

Found by model-run outside testing of [the fix for stalled streams](p-window-by-a-stalled-stream.md). No release had it.

## How it showed

The whole run was stopped, and only one of two stations came back. `export --from` a time in that outage printed no row and exited 0. `--to` printed all 491 ticks, and not 216.

## Cause

A time goes by the column with the shortest rest. A stream that still stood had its rest counted only up to that time, and one that had resumed had the whole outage. So the dead stream won, and
its having no later tick was taken to hold for all columns.

## Fix

A rest with a tick on one side only has no known length, so such a column yields to one with ticks on both sides. A time is after the last tick only if that is so in every column.

Looking for the same mistake found its mirror image. A stream whose first tick came after the outage won too, and `--to` was then empty. The first idea was to rank all columns together. But an input that
had run its lead and waited for a late controller would then have hidden the streams' first ticks. So streams are ranked among streams, and inputs among inputs. There is no cost.

## Test

`a_time_in_an_outage_does_not_count_by_a_stream_that_has_stayed_down` in `crates/lockstep/tests/service/windows.rs`. The mirror image has only the unit tests in `crates/tools/client/src/moment.rs`.
