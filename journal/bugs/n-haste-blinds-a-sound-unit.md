# New: a Modbus unit that lost answers invented trains on a slow neighbour

Found by model-run outside testing of the fix for [many silent units](w11-trains-invented-on-a-sound-unit.md), which caused it. No release has it.

One unit lost 30% of its reads. Another answered everything, its read in 22 ms and five writes at once, and its clear track was latched as occupied at 56 of 460 ticks.

## Cause

After a silence, a unit got 15 ms, or one and a half times its recent answers. That time fell by a quarter at each answer, so the quick writes wiped out the slow read. The read was given up, its next answer was not believed, and the lease ran out.

## Fix

The time is kept for each request. That alone failed for a read that takes 32 ms one time in five: 22 to 25 false ticks in 1,150, where there were none before the shorter waits. So after a cycle's first silence, which is mostly one lost
answer, a unit still gets time for its slowest answer of the last second or two. With both, there were none in three runs.

We did not use that peak for later silences. On a busy machine every unit has a slow answer in each second, and the waits would be as long as ever.

## Cost

When many units fall silent, the second may be waited for as long as the first. If two fall silent in one cycle, a request that is only now and then slow may still be given up.

## Test

`quick_answers_do_not_take_a_slow_ones_time_away`, in `crates/host/modbus/src/units.rs`.
