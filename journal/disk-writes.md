# What a recorder writes

[Commits of one page](commits-of-one-page.md) has the later design and its figures.

## Problem

The manual asked for disks that are rated for 100 GB of writes a day. With standbys and live inputs, the recorders of 640 controllers on one
machine wrote 400. `plan` gave no writes at all, and 59 GB a day of history where about 11 were stored.

## Measured

`scripts/bench-age junctions N`, which reads `write_bytes` in `/proc/PID/io`. One machine has one zone. These are single runs on a loaded machine,
from stretches of 10 to 15 s in which the rate was over 48 Hz and the journal's files had stopped growing.

| Controllers in the zone | 64 | 128 | 240 | 640 |
|---|---|---|---|---|
| Written, GB a day | 70 to 76 | 85 to 171, mostly under 110 | 149 to 156 | 409 |
| `plan` now gives | 77 | 128 | 195 | 450 |

200 commits a second of one page each are 71 GB a day. So a zone of up to about a hundred controllers stays under 100, as those of a deployment
on small machines should: `plan` gives 95 for 640 controllers on 64 of them, and 76 on 640. A larger zone pays for its bytes. The file system's own journal is not counted.

## Compressing the journal

100 GB a day at 640 controllers means one page a commit, or 25 bytes an entry. These are 185,000 entries of a real journal, packed afterwards:

| Bytes an entry | As it is | zstd 1, each record | zstd 3, one stream | zstd 5, one stream |
|---|---|---|---|---|
| The present records | 93 | 67 | 57 | 53 |
| Without digests, and with counts as differences | | 53 | 44 | 41 |
| Also each entry XORed with its log's last of the kind | | 55 | 53 | 52 |

The guess was that an entry is much like the one before, and that XOR would leave zeros. It made things worse, probably because numbers have no
fixed width, so that fields do not line up. Snapshots are 29 of the 93 bytes.

The best would give about 160 GB a day. It costs 0.1 ms in each commit, and makes every record depend on all before it in its file. It was not built:
it misses the aim where it is needed, and gains nothing where records already fit a page. Fewer commits would not help a large zone either, and
more zones on one machine would write more to the same disk.

## What is stored

1,000 ticks of 48 controllers on random inputs:

| Kind | Columns | Bytes a tick | Log bytes a tick, by the plan |
|---|---|---|---|
| `junctions` | 273 | 191 | 3,700 |
| `line` | 290 | 192 | 3,800 |
| `mesh` | 270 | 188 | 7,400 |
| `telemetry` | 962 | 229 | 21,700 |

History does not follow the log, most of which is rows and snapshots. It follows the controllers, because the times at which values were stored
are all that does not repeat. `plan` now takes 3.7 bytes for each controller and 0.06 for each column. For 640 that gives 12 GB a day, and runs stored 10 to 14.
An input with a new value at every tick takes far more than that.
