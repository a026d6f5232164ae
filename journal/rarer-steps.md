# Rarer steps, and the cheapest durable write

## Problem

Recorders took 60 us a controller-tick on one machine, where the aim is 20, and 177 on one-core machines. [Touching only the logs with news](steps-with-news.md) had gained nothing.

## What a commit was

This is `junctions` with 96 controllers in one zone, on four cores of a busy machine, in a development build.

| For each commit | Before | Now |
|---|---|---|
| Commits a second | 200 | 125 |
| Sleeps of the committing thread | 4: its timer, the page, the inode and the flush | the same |
| System calls | 11: a sleep, two writes of the footprint, the record, a blank page while the file grows, `fdatasync`, a read and four `statx` | 12: no blank page and no read, but three more `statx` on the open file |
| Hand-offs that wake another thread | none | none |
| Requests to the disk | 3 | 3 |

The inode is written because this ext4 has no journal, and each write changes the file's time. It doubles the bytes that the kernel counts for a record of one page.

| Share of the recorders' samples | % |
|---|---|
| The committing thread in the kernel, most of it for `fdatasync` | 35 |
| Its compression, and the decompression that checks it | 6 |
| Its checksums of logs | 4 |
| The rest of it, where no function has over 3.4 | 38 |
| Sealer, HTTP, the check of the code, and judges | 17 |

**The profile is flat, because every step starts cold and sleeps three times more.** Copying and parsing entries is about 3%, so we did not redesign that, and the store's format is unchanged.

## The durable write

A bare program wrote one page every 3 ms or so, with the variants in turns of 20. These are medians of 200, less 44 us for the sleep.

| Way | us of CPU, on a quiet disk and on a busy one | Waits |
|---|---|---|
| `write` and `fdatasync` | 184, 301 | 3 |
| The same with a `stat` | 225, 320 | 3 |
| `O_DIRECT` and `fdatasync` | 191, 274 | 3 |
| `O_DIRECT` and `O_DSYNC` | 188, 274 | 3 |
| That with a `stat`, and with a direct read too | 183, 311; 238, 418 | 3; 4 |
| A mapping whose pages are dirtied ahead, and `msync` | 148, 257 | 2 |

[On rented machines](prices-on-rented-machines.md), direct writes cost 120 and 95 us against 300, though the least of nine machines was the same for all three. We took `O_DIRECT` on that evidence.
`O_DSYNC` gains no more, and every tool that fails or delays a disk hooks `fdatasync`. The mapping avoids the inode, but only a file system with no journal gains, and a bad disk would raise a signal in place of an error.

Direct writes cost something. A restart reads its journal from the disk. And the read of the last record, which showed an old copy at once, would be a fourth wait. We first compared the file's size and time around each write, and read only one record in 32 back. That let a recorder give receipts over an old copy for a while, so every record is read back again. The figures here, and the runs at three sites with `5278a043`, lack the cost of that read.

## What each change gains

Two deployments of `junctions` ran side by side on the same four cores, each on its own loop device in memory. Two like builds differed by under 2% that way. The figures are us a controller-tick, for the committing threads and for the whole recorders.

| Change | Controllers | Before | After |
|---|---|---|---|
| Direct writes alone | 24 | 275, 326 | 270, 320 |
| Those, and a step with every second cycle of the medium | 30 | 149, 176 | 106, 130 |
| The same with another seed | 30 | 133, 159 | 96, 121 |
| Those, and no compression in a zone that writes little | 48 | 96, 115 | 69, 87 |

So **direct writes gain nothing that we can show here, and rarer steps gain a quarter. The aim of 20 us is missed by far.** All rows but the first also have the new medium and engine, whose smaller load leaves warmer caches.
Reaction on one controller had a p99 of 39, 34 and 30 ms, against 38, 31 and 31. The saved gap at three deaths of a host was 128, 104 and 133 ms, against 120, 100 and 120, which is worse by about a step.

At three sites, recorders then took 105 us against the release's 146, and wrote 70 to 78 GB a day, as the release did.

Compression took 1.5 to 2% of a rented core, or a quarter of its recorder, in zones that write little. We first spared records of two pages, and then whole zones under 122 GB a day. That was not timed by itself.

## Bytes

The kernel counted 89 to 101 GB a day for those recorders, against 143. Both include the inode and the file's growth.

**A country has not been measured since.** A quarter of one wrote 235 GB a day before, and `plan`'s formula takes off 17, so the limit of 200 is probably still missed. These are 656 records of a country of 300 in one zone, of 12,400 bytes each, packed afterwards.

| zstd | Pages a record | us |
|---|---|---|
| **Level 1, a window of 1 MiB** | 1.92 | 57 |
| 4 MiB | 1.92 | 73 |
| Level 3 | 1.90 | 89 |
| Level 5 | 1.86 | 134 |

We guessed that a large zone's last snapshots had left the window. A larger one gains nothing, at least in this zone. At full size, twelve interlockings have a fifth of all log bytes, and each writes up to 150 times as much as a usual controller. Their logs must shrink, or their zones must have fewer others.

## Not built

- **A lazy third recorder.** Two at 5 ms and one at 20 make as many steps as three at 6.7. The mean wait for two receipts is about the same, but the first way loses more when one of the two stalls (argued).
- **Entries that gate nothing wait.** Nearly every entry has an input, so nearly every step would still commit.

What stands in the way is a fixed cost of several hundred microseconds for each of three commits. Only larger zones or longer steps divide that further.
