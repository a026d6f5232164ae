# K112: a salvaged railway played old readings, and showed Green over a train

Found by model-run outside testing.

## How it showed

The zone with old or lost disks only read the other zone. After a salvage and a restore, the newer zone's sensors were not read for as long as the disks had been old.

## Cause

A salvage cut only at a value that lacked its inputs, and there was none. A restore begins a region at its shortest column, and latches all later inputs again.

## Fix

A region whose inputs go over 25 ticks beyond its shortest column in another zone is cut there. Regions come from the flattened graph, since an assertion joins columns that may rightly be hours apart. The cut at an unfounded value now also takes only that value's region.

The first design cut every region to one tick. That would have dropped the last confirmed inputs of sound disks, which existing tests forbid. So there is a margin, and only columns of different zones are compared. A long line whose ends were rightly further apart loses the difference [unless its disks pass the audit](p-salvage-of-sound-disks.md), and the salvage says so. A restore does not refuse a backup that 0.5.0 salvaged, since it cannot tell such a backlog from that of a long line.

## Test

`a_salvage_leaves_no_backlog_of_old_readings_and_parts_no_pulse_from_its_end` in `crates/lockstep/tests/cluster/histories.rs`.
