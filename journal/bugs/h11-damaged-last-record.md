# H11: damage to a journal's last record passed for a torn write, and a saved tick was made anew

This is the half of H11 that was known as K17. Model-run outside testing of 0.4.0 showed it on real processes.

## How it showed

One recorder was paused, so a tick was saved on the other two. The power was cut at once. One of those disks was lost, and a bit
flipped in the last record of the other. The zone started, said that it was healthy, and gave that tick another value.

## Cause

A start drops a last record that fails its checksum, since a power cut may have torn it. Nothing on the disk said that this one
had been whole, and had had its receipt. The empty record that would say so comes 30 ms later.

## Fix

Each record is written twice before its one fsync. The second copy, the *spare*, lies at least 16 pages ahead, and later records
overwrite it. A start that finds the spare of the record that is due restores the record from it. Both are unsound only if the write
was torn, or after two separate faults.

A record that is so large that it would overwrite the spare of the one before first syncs its own spare. That has a later number, and
so shows any damage to the record before for what it is.

A spare has its own checksum seed, so 0.4.0 passes over it, and a journal without one opens as before.

## What we turned down

- **To count any unsound tail as damage.** An ordinary power cut can tear the last write on two disks. With one host dead, the
  railway would then not start by itself.
- **A second fsync before the receipt.** It doubles the time of every commit.
- **A spare right behind its record.** The next write would destroy it, and may itself be torn.

The first version moved the spare whenever a start wrote the last record again. An existing test caught that: a store that is
then set aside must keep its files as they were.

## Cost

A recorder writes twice the bytes to its journal, and `plan` says so. The number of fsyncs and the room on the disk hardly change.

On an idle machine with 32 cores, `junctions` ran on 640 controllers for 2,000 ticks, three times with 0.4.0 and three times with this and
other fixes, in turn. The median rate was 49.94 Hz for both, and the least 49.93 and 49.90.

## Tests

Both in `recorder/tests/disk/last_record.rs` failed before.
