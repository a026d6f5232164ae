# New: several trains in one stall are latched as one

Found by model-run outside testing, in 3 of 3 runs. 0.4.0 has it too.

## How it showed

A controller was paused. Its driver never lapsed, and reported three trains of 300 ms, a second apart. A model that counts trains then counted one.

## Cause

An input holds one alarm, and one tick of the safe value answers all trains before it.

## Why no count is kept

This is by reasoning. We built neither way. A second train shows only after a tick that says *clear*, and the stall has left no ticks. So that one has to come afterwards, and from one of two places.

| The clear tick is | What goes wrong |
|---|---|
| the gap between the trains, replayed | The track may be occupied by then. A reading far past its lease says that it is clear, beside the present readings of all other tracks, and a signal may clear for it. |
| a present reading, so trains that are owed wait until the track is clear | A train that stands there at the end of the stall holds them back for any time. They then pass under a route that was set after it had left, and release that route. |

Either way, a loose contact that flaps ten times a second through an hour's stop is owed 36,000 trains, which take 24 minutes. Real trains could not be told from them meanwhile. Two drivers'
[counts cannot be merged](w9-train-seen-only-by-standby.md) either.

One substitute has none of these faults, since it takes the first tick after the stall. A model that must count trains can have its driver count them, in an integer input. That loses none in any stall.

## Test

`each_of_several_trains_in_one_pause_is_latched`, in `crates/testing/sim/tests/watches/breaks.rs`, is expected to fail.

## Since then

[Counting trains](../counted-trains.md) closed this. Up to 8 trains wait on an input, and each is latched. No test of it is expected to fail any more.
