# Tying a store's files to one history

## Problem

Checksums covered the run, zone and seat, so a file from any time of one store passed them. Only record numbers and
lengths had to fit, and in a zone that ticks steadily they may. `crates/recorder/tests/disk/mixes.rs` writes two histories of
equal lengths and opens every mix of their files. At `d059d9e`:

| Mix | One history saved | The store served |
|---|---|---|
| a journal from before the store was emptied | all 1, or all 2 | 1, 1, 2, 2 |
| a journal from before a restore | 3s, then all 1 or all 2 | 3s, then 1, 1, 2, 2 |
| another history's blocks, copied over the open file | 3s, then all 1 | 3s, then 2, 2, 2, 1, 1, 1 |

The last needs no restart, and no look at the files' times could prevent it: a client may read before the next look.

## Options

These were settled by argument, and only the last two were built.

| Option | Verdict |
|---|---|
| A random number for each store, in its checksums | A backup has the same number, so it misses the second and third rows. |
| Each record's checksum seeded by the one before | A record could not be checked alone, which telling damage from a torn end needs. |
| Each index row holds its block's checksum | An index and blocks that are copied in together agree. Every row must be rewritten to upgrade. |
| Each record names a digest of the state that it follows | Chosen for the journal: 8 bytes a commit. |
| A new random seed at each opening, for blocks and index rows | Chosen for the archive. Histories can part only where a store is opened. |

The seeds are in the checkpoint, and so in memory, where no copy reaches them. Each opening that writes a block adds one.

A seed finds a foreign block only when it is read, and the store must be refused before it votes. So the checkpoint also has the
last block's checksum, and an opening compares those eight bytes. That stands for the whole file only if nothing
before it is rewritten. An old index beside newer blocks breaks this: it writes over them, and may stop short of their last. So a
checkpoint first cuts the file to its own length.

A damaged store [keeps its sound logs](damaged-stores.md), but not if a record does not follow, since the index may
be the stranger.

## The upgrade

Copying a store into a new format takes hours and twice the space for a long run. Instead the old seed counts as the first in the
list, and old records stay valid until the first new one, whose digest covers the old checkpoint, its last block and those
records. Only `identity` is replaced, by a rename, and the store opens with either one.

## What is left

- Files that were all written in format 2 say nothing of each other.
- A mix may be a whole state of an abandoned history. One store cannot tell that from an old disk. It matters only if the
  whole zone was put back and went on with other values, and that case was not tested.
