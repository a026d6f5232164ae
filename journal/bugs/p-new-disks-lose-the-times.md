# New: disks that were renewed one at a time lost when ticks were stored

Found by model-run outside testing.

## How it showed

One recorder caught up after a pause, the other two got empty disks in turn, and all restarted before the next volume. `export --from TIME` then began 150 ticks off.

## Cause

A recorder put its peers' times only into its memory. Its journal kept the time of the catch-up.

## Fix

It writes its store's checkpoint after each such correction, at the cost of that one write. Times are compared once a second, so both peers' disks must last that long after a catch-up.

## Test

`the_peers_times_outlast_a_restart_before_any_volume_has_them` in `crates/host/recorder/tests/disk/times.rs`.
