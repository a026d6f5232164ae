# A third cheaper, on one machine

`lockstep-bench run junctions --seconds 15 --warm-up 3 --deaths 1` ran `f04df5c6` and `8dd3cbd9` in turn, on an otherwise idle machine of 32 cores. Each pair had the same fresh seed. Every value equalled the reference, and no lamp fell.
Times are in ms, and CPU is in us a controller-tick.

| Build | Hz | Age p99 | Reaction p99: local, and through a shared stage | Saved gap and lamp gap at a death | CPU | Leaders, standbys, recorders, media, drivers | Packets a second | The busiest recorder, GB a day |
|---|---|---|---|---|---|---|---|---|
| `f04df5c6` | 49.87 | 119 | 30, 61 | 125, 145 | 369 | 127, 53, 72, 62, 48 | | 87 |
| `8dd3cbd9` | 49.87 | 133 | 31, 68 | 130, 190 | 240 | 90, 32, 41, 45, 26 | 56,000 | 115 |
| `f04df5c6` | 49.87 | 125 | 29, 68 | 115, 141 | 346 | 122, 51, 61, 59, 47 | | 86 |
| `8dd3cbd9` | 49.87 | 126 | 32, 69 | 128, 148 | 230 | 86, 32, 39, 43, 25 | 53,200 | 115 |
| `f04df5c6` | 49.40 | 169 | 32, 88 | 140, 151 | 358 | 120, 52, 70, 61, 49 | | 91 |
| `8dd3cbd9` | 49.60 | 169 | 32, 94 | 120, 169 | 230 | 81, 33, 42, 42, 27 | 52,000 | 124 |

- **A tick takes 64% of the release's CPU, where the target is 40%.** The limit is 54 us. The machine's host counted 72% over the whole run, which includes planning and the benchmark.
- **The datagrams have risen again.** The release's own benchmark does not count them, but it sent about 58,000 [before](first-savings-on-one-machine.md), when our build sent 47,000. The target is a third fewer than the release's.
- **The busiest recorder writes a third more.** We take that to be the end of compression in small zones, but did not vary it.
- **Reaction through a shared stage is 1 to 7 ms worse, and the lamps' gap at a death 7 to 45 ms**, in all three pairs. Neither was to be worse.

## What stands between this and the limit

A leader and its standby take 118 us, of which two bare timers and the model are 54. A leader's channel runs [37,000 instructions](rows-encoded-once.md), where the prototype with fewer duties runs 15,000.
The services take 108 us, where a bare prototype of recorders and media took 44 to 65. Each tick of each controller still becomes three entries, three receipts and a proof, and [committing only changes is unsafe](commit-only-changes.md).

## A repair and two changes

The same build ran each once at 640 controllers, on another idle machine of 32 cores. Every value equalled the reference.

| `lockstep-bench run junctions` with | Saved gap, ms | Falls | Target |
|---|---|---|---|
| `--spares 1 --repair` | 64 at the repair, and 57 when the dead host returned as a spare | 0 | 100, and no fall |
| `--changes 2` | 349 and 404 | 0 and 293 | 200, and no fall |

After the repair, `events` said that its list had a gap. We did not look into whether that is only the dead host's share.

## Again, at `b883124a`

The method is the same, with 12 s and the seeds from 88120 on. Every value equalled the reference, and no lamp fell.

| Build | Hz | Age p99 | Reaction p99: local, and through a shared stage | Saved gap and lamp gap at a death | CPU | Leaders, standbys, recorders, media, drivers | Packets a second | The busiest recorder, GB a day |
|---|---|---|---|---|---|---|---|---|
| `f04df5c6` | 49.83 | 129 | 31, 69 | 115, 132 | 377 | 131, 54, 73, 64, 49 | 61,200 | 90 |
| `b883124a` | 49.83 | 132 | 33, 71 | 128, 156 | 257 | 92, 34, 46, 51, 26 | 56,700 | 86 |
| `f04df5c6` | 49.58 | 161 | 30, 87 | 140, 163 | 367 | 125, 52, 72, 61, 50 | 59,400 | 95 |
| `b883124a` | 49.83 | 153 | 31, 89 | 128, 164 | 231 | 82, 27, 45, 44, 26 | 49,300 | 86 |
| `f04df5c6` | 49.83 | 125 | 30, 69 | 110, 148 | 354 | 124, 52, 65, 60, 47 | 60,000 | 89 |
| `b883124a` | 49.83 | 129 | 32, 71 | 128, 150 | 249 | 91, 28, 45, 50, 28 | 55,400 | 85 |

**A tick takes 68% of the release's CPU, which is no better than the 64% before.** Direct calls had saved 6% on five cores, and that does not show here. The recorders compress again, which costs 4 us and ends their extra writes. Reaction is 1 to 2 ms worse than the release's.

With the code of `f41eb07a` and its trial priorities off, three changes of 640 controllers left 350 to 368 ms, and dropped one lamp in all. Each took 9.6 to 9.7 s. So changes are no quicker, and their lamps had only 25 to 57 ms to spare.

## Every kind at 640 controllers

`lockstep-bench run KIND --seed 70411 --seconds 6 --warm-up 2` ran once for each kind and build, on an idle machine of 32 cores. The builds took turns by groups of seven kinds.
Every value equalled the reference. In 6 s one tick is 0.17 Hz, so the rates are coarse. Each cell has `f04df5c6` and then `a113e8cc`.

| Kind | Hz | Age p99, ms | Saved gap, ms | us a controller-tick | Share of the release's CPU, % |
|---|---|---|---|---|---|
| `line` | 49.67, 49.67 | 108, 110 | 50, 49 | 314, 224 | 71 |
| `ring` | 49.33, 49.50 | 163, 170 | 66, 65 | 340, 225 | 66 |
| `bunched-ring` | 49.17, 49.00 | 370, 391 | 100, 102 | 328, 239 | 73 |
| `routes` | 49.67, 49.67 | 142, 143 | 65, 71 | 345, 233 | 68 |
| `pairs` | 49.67, 49.67 | 122, 124 | 50, 54 | 336, 229 | 68 |
| `reconvergent` | 49.33, 49.00 | 465, 476 | 70, 64 | 375, 216 | 58 |
| `mesh` | 49.67, 49.67 | 133, 139 | 50, 50 | 507, 329 | 65 |
| `regions` | 49.67, 49.83 | 117, 126 | 51, 51 | 374, 235 | 63 |
| `clique` | 42.17, 42.00 | 260, 263 | 110, 100 | 898, 660 | 73 |
| `fan-in` | 49.67, 49.67 | 113, 113 | 51, 50 | 396, 265 | 67 |
| `wide` | 49.67, 48.83 | 107, 233 | 51, 180 | 321, 205 | 64 |
| `table` | 49.67, 49.67 | 107, 114 | 60, 50 | 314, 194 | 62 |
| `telemetry` | 49.67, 49.50 | 113, 118 | 60, 66 | 451, 321 | 71 |
| `centre` | 49.50, 49.50 | 196, 199 | 85, 80 | 353, 227 | 64 |
| `circles` | 49.67, 49.67 | 158, 152 | 70, 66 | 390, 208 | 53 |
| `emergency` | 49.67, 49.67 | 108, 111 | 60, 64 | 375, 233 | 62 |
| `irregular` | 49.50, 49.67 | 245, 238 | 80, 88 | 361, 245 | 68 |
| `hubs` | 49.50, 49.67 | 200, 199 | 65, 64 | 388, 251 | 65 |
| `slips` | 49.50, 49.33 | 241, 249 | 95, 88 | 337, 210 | 62 |

- **`clique` alone misses 48.5 Hz, and is no faster than in the release.** `plan` foresees that: it said 42.2 and 39.8 Hz.
- Both builds refused this seed of `stations`, since two lamps' values would get 502 ms old.
- Three lamps of `reconvergent` fell with our build and none with the release. Its plan expects an age of 488 ms, so it has 12 to spare.
- We did not find out what caused the one gap of 180 ms in `wide`.
