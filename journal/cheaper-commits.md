# Buffered commits, and compression that fits the cache

## Problem

Since every record is read back again, a commit made a direct write, an fsync and a direct read. It also probed whether the disk allows that, and fell back. And the busiest recorder wrote 115 GB a day, where the release wrote 87.

## Buffered against direct

A bare C program made each kind of commit with its `stat`s every 8 ms, in turns of 20, on a busy machine. These are medians of 300, less 37 us for the sleep.

| us of CPU a commit | One page | Three pages |
|---|---|---|
| Direct, with no read | 209 | 237 |
| Direct, with a direct read | 279 | 314 |
| **Buffered, with a read from the cache** | 244 | 276 |

So the journal is buffered again (`94874594`), with no probe and no aligned memory, and with every check that it had gained meanwhile. [Rented machines](prices-on-rented-machines.md) had favoured direct writes by 120 us to 300, but with no read. We did not repeat this there.

The two tests of a full disk count writes, and so are the release's again. With the direct journal's counts, a start failed at each try while it blanked its 64 pages.

## Compression

We first only lowered the allowance from 2.75 pages a commit to 1.75. A recorder then wrote 65 GB a day, and **compression took 16 us a controller-tick**, of which 12.5 were the search. Earlier figures of about 50 us a record had been taken with warm caches.

These are 800 records of a zone of 160 controllers, of 7,000 bytes and 2.36 pages each. The caches were flushed before each record.

| zstd: level, log of the table, log of the window | Pages | us to pack | us to unpack |
|---|---|---|---|
| **1, 17, 20**, as before | 1.48 | 250 | 59 |
| 1, 14, 20 | 1.61 | 142 | 37 |
| 1, 14, 16 | 1.62 | 123 | 34 |
| **1, 13, 15** | 1.70 | 84 | 28 |
| 1, 12, 15 | 1.79 | 74 | 25 |
| -3, 13, 17 | 1.92 | 86 | 22 |

The budget now counts what was really written, so only as many records are packed as the allowance needs. A stream takes the small search, unless the budget is nearly spent, as in a zone with a large interlocking (`14526376`).
A zone of 160 then wrote 77 GB a day, where `8dd3cbd9` had written 105 with another seed. Compression took about 5 us in a run whose other parts were a third dearer than usual. **So those bytes cost CPU.** A country's busiest recorder wrote 345 GB a day before this change, which does nothing for it.

A step also asks the cache for all the cells that it will sample (`5813c625`). Samples then left the top of the profile, where they had 2.4 us, and the hints took about 1. That was not timed by itself.

## The step and the reaction

Three deployments of `junctions` 64 ran at once, twice. The disk stalled in both runs, so only medians mean anything. Ours are development builds.

| Median, ms | On one controller | Through a shared stage | Recorders, us a controller-tick |
|---|---|---|---|
| `f04df5c6`, which steps every 5 ms | 21, 21 | 59, 56 | 87, 98 |
| A step every 8 ms | 24, 25 | 65, 68 | 73, 83 |
| A step every 4 ms | 20, 19 | 64, 62 | 98, 109 |

In a calm run of two release builds with 100 controllers each, the shared stage took 43 ms for 35, and 73 for 63 at the 99th percentile.

**So that reaction is still worse than the release's.** The step explains the whole of the local path's loss, but at most half of this one's, and we did not find the rest. We kept 8 ms, since twice the commits would cost small machines wake-ups, datagrams and at least 88 GB a day.
An early step for an entry with a changed value would not help the benchmark, where nearly every step has one (argued).

## Load cases

These ran once on five cores, with a release build that had direct calls and buffered commits.

| Case | Result |
|---|---|
| A large controller is killed six times beside a small one, on one core | The small one's longest gap was 39 ms, and 32 in a second run. |
| [A burst of 5,500 inputs](memory-in-a-burst.md), with dated scans | 89 MB in the largest recorder |
| Three recorders beside busy loops ([K118](bugs/k118-busy-machine-grows-recorders.md)) | 129 MiB in the first 35 s, and 216 in the next 70. That holds, since the limit is twice. |
| The same, with the load from 15 s on | 105 and 225 MiB, which would fail |
| The same with no load | about 105 MiB at 30 s, and 137 at 70 |
| A railway that needs 1.9 cores is squeezed onto one, in a later development build | 17 Hz, and 39.5 in the first 2 s after it was let go |
| One controller sends a row of 1,000 values to 200 others | Every stream had about 490 ticks after 10 s. The sender took 3.3 ms a trigger, and the dearest medium 4.6. |

K118's large step came about 40 s after the start, whether the load had begun at 15 s or at 35, and memory was then nearly level. It is about the size of the three recorders' caches of volumes, which is 60 MiB, and calm running seems to fill those too, only later.
So the ratio probably compares empty caches with full ones. **We did not prove that.**
