# Commits of one page

## Problem

The busiest recorder of 640 controllers on eight hosts wrote 460 GB a day, and the aim is 100. The aim for a country is 200. Every record was written twice,
so that a start could [tell a damaged last record from a torn one](bugs/h11-damaged-last-record.md).

The floor is one page for each of 200 commits a second, or 71 GB a day. Checkpoints and volumes add about 8. So 100 GB allows 1.3 pages a commit.

## Design

A record is written once. Each sector has a checksum and the record's number, and one sector has parity. A usual change leaves out its digests and counts. Records
of over a page are compressed as a stream. [Storage](../docs/internals/storage.md#the-journal) has the details. These three changes were built together, and only
the gain of compression was measured alone: 7,200 bytes a record become 3,800.

Parity mends 512 bytes. A disk that loses a whole sector of 4 KiB now has its store set aside and filled by its peers, where the second copy had mended it.

## Measured

`lockstep-bench run junctions --hosts 8`, with seeds 1 to 3, for 22 s each and in turn. These are optimised debug builds on an idle machine with 32 cores. The first
pair of runs waited for the machine's processors.

| | Written twice (`e087b158`) | Now |
|---|---|---|
| The busiest recorder, GB a day | 455, 462, 468 | 116, 114, 115 |
| Reaction p99 on one controller, ms | 45, 30, 30 | 31, 30, 30 |
| The same through a stage that neighbours read | 87, 62, 68 | 65, 65, 69 |
| Recorders' CPU, us a controller-tick | 55, 42, 44 | 69, 59, 60 |

**That misses 100 GB.** It also costs recorders over a third more CPU in this build. Release builds were not compared.

`scripts/bench-writes` counts at loop devices with ext4. In one run of 35 s, hosts with one recorder wrote 107 to 121 GB a day, so the file system adds about 5%.
**Two hosts had two recorders each, and wrote 228.** Three zones need nine seats, and the planner gave one host none. `plan` now gives each host's figure.

**A country has not been measured at its full rate.** At 1,250 controllers the same machine was overloaded, and a stream stood still. The busiest device then got
124 GB a day, which proves nothing.

## What `plan` predicts

It gave 97 GB where 115 were written, since it took a compressed record for 0.28 of the plan's log bytes. `junctions` has 0.41. A country of 320 controllers had
between 0.29 and 0.42: its slowest stream ran at 35 Hz on a loaded machine, and the ticks in the sample were not counted exactly. `plan` now takes 0.40, so its agreement
on `junctions` is a fit and no test. For a country of 5,000, those shares give 175 to 215 GB a day for a recorder. `plan` gives 324 for the busiest host.

## Options for the rest

These are 1,024 records of a zone of 240 controllers with standbys, packed afterwards. One page has room for 3,504 bytes. Times are for compression alone, with warm caches.

| Packing | Bytes a record | Pages | us a record |
|---|---|---|---|
| zstd 1, a window of 256 KiB | 4,098 | 1.60 | 48 |
| **zstd 1, 1 MiB** | 3,818 | 1.52 | 46 |
| zstd 3, 1 MiB | 3,775 | 1.50 | 62 |
| zstd 5 | 3,507 | 1.43 | 89 |
| zstd 9 | 3,350 | 1.39 | 219 |
| Each number as a difference from its log's last entry, then the first row's zstd | 5,235 | 1.92 | |
| The same from the last entry of equal length | 4,276 | 1.63 | |
| The same byte by byte | 3,987 | 1.56 | |
| Each byte predicted from the two before it in its log | 4,011 | 1.57 | |
| Each number predicted from the four before it | 3,399 | 1.41 | |

We guessed that differences would leave mostly zeros. But entries of one log change their shape from tick to tick, and carry inputs that are random. No packing
reaches 1.3 pages. The larger window cost no CPU that two pairs of runs side by side could show.

- **No parity** would save 0.15 pages, but one flipped bit in the last record would then cost a store.
- **Writes of whole sectors** would count as 1.2 pages (argued). Most disks write 4 KiB anyway, and a power cut could then harm the record before.
- **Smaller zones** would meet the aim for one recorder, and write more to each disk.
- **Filling pages.** A record's bytes fill 1.1 pages, and the rest is rounding. Snapshots are 28% of those bytes, and most could wait for a step with room.
  That might give 1.2 pages (argued). It changes how a recorder samples, and was not built.

## Tested

A model-run review by another than the code's author found [four faults](bugs/n-journal-cut-short.md). After their fixes, 20 runs were killed five times each while one recorder was paused.
Ten of them began with `18f93c1f`: their data and backups opened whole, and that release refused each store once this version had run on it.

After each of the other 90 kills, one journal was changed as below, and a copy was read without the other disk that had the last ticks.

| Change | Times | The reader |
|---|---|---|
| none, or a bit or a sector of the last record | 38 | showed every tick that a client had seen |
| the last page, a bit in the middle, a bit in each of the last records, zeros to the end, or a cut | 52 | refused |

Torn and reordered sectors and a failed fsync are simulated on real files, in `recorder/tests/power_cuts.rs`.

## Zones of 220

A page has room for the usual record of 220 controllers, so a zone now ends there instead of at 240. Eight hosts of 80 controllers then form four zones of 160, where they had 240, 240 and 160.
These are release builds on an idle machine, for 20 s each. They did not run in turn with the builds above.

| Seed | The busiest recorder, GB a day | Reaction p99 on one controller, ms | Through a stage that neighbours read | Recorders' CPU, us a controller-tick |
|---|---|---|---|---|
| 1 | 93 | 31 | 88 | 74 |
| 2 | 87 | 30 | 64 | 60 |

That meets 100 GB for a recorder, but it saves no bytes. There are twelve recorders instead of nine, so four hosts have two, and should write up to about 180 GB a day where two wrote 228.
The 88 ms is worse than before. The planner's windows had changed too, and we do not know the cause.
