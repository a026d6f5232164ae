# Cache misses on the hot paths

## Problem

At 640 controllers, all processes together took about 90 us a controller-tick on `junctions`, 215 on
`mesh` with shadows and 250 on `clique`, against a budget of 100. `clique` without shadows ran at 78%
of its bound, under the promised 80%.

A profile of `clique` put 2.7 us on each link of a controller, for a few dozen bytes of work, and
spread it evenly over every function that was first to touch some structure. A link had about twenty
cache lines, in a dozen allocations, and each ring lay on a page of its own. The machine has no
hardware counters, so misses were inferred from that profile, not counted.

## Result

`SEED=1 SECONDS_TO_RUN=10 scripts/bench KIND 640` on an idle 32-core AMD EPYC virtual machine, the two
commits in turn. Median and range of three runs. The later commit has the first four changes below,
and other work of the same quarter of an hour.

| | `be7e848`, us | `53b4986`, us | `be7e848`, Hz | `53b4986`, Hz |
|---|---|---|---|---|
| `junctions --no-shadows` | 91 (86-96) | 83 (80-87) | 46.0 | 46.1 |
| `mesh` | 216 (207-224) | 168 (166-184) | 49.7 | 49.8 |
| `clique --no-shadows` | 249 (233-249) | 176 (168-179) | 39.1 (38.9-39.3) | 39.7 (39.5-39.95) |

So dense plans still miss the CPU budget, and `clique` was at 79% of its bound.

## Options

Figures here are hints: 100 controllers on a loaded machine, one run each, in us for each controller
and 20 ms.

| Change | Measured on | Before | After | Kept |
|---|---|---|---|---|
| Prefetch on waking, rings in shared tables, short lists inline, dirty bits once a batch (`b9442ab`) | `clique`: controllers; media | 184; 108 | 116; 61 | yes |
| | `junctions`: controllers | 65 | 50 | |
| Large follows look every 30 ms instead of 5, and the store prefetches (`9490d69`) | recorders, with a `watch` of every stream; with none | 83; 51 | 58; 48 | yes |
| Heads sized by the cell, and window scans as plain loops (`d92afd9`) | `clique`: controllers; media | 119; 72 | 113; 70 | yes |
| Thin LTO | controllers: `junctions`, twice; `clique` | 52, 53; 105 | 51, 52; 105 | yes, barely: the build takes about 3 s more on 32 cores |
| glibc's `tcache_count=2000` | recorders | 47.6 | 47.2 | no |
| the same with `hugetlb=1` | recorders | 47.6 | 46.3 | no |

The four parts of the first row were not timed apart. The slower follow costs its client up to 25 ms
more delay; one of up to 100 streams in a zone is as quick as before.

`malloc` has about an eighth of a recorder's time, and the guess was that its small per-thread cache
overflowed at each commit. A larger one changed nothing.

Smaller heads had a cost that CPU figures did not show. More cells spilled into their tails, each
spill touched a new page, and the ports of `junctions` grew from 6.2 to 8.9 MB. Sorting the tails by
length (`aaff4b6`) brought that back to 6.1.

## The clique's last percent

In an all-to-all group every tick waits for the slowest of 200 controllers, so each 0.1 ms on the hop
costs about 0.16 Hz. `plan` predicts 40.1 Hz when it allows 0.15 ms each for the controller and the
medium, and 80% of the bound is 39.98. Even perfect code leaves little room.

A medium used to take the dirty bits of all its ports, and then copy some 4,000 cells, so a cell
waited for half of that work. Now it copies each port's cells right after looking at it (`67b7150`).
Each port is still looked at once a refresh. Two pairs of runs at 640 on a heavily loaded machine gave
30.8 and 37.5 Hz before, and 37.9 and 40.4 after, which proves nothing. It was not timed on an idle
one when it was written.

## Not built

- **Snapshots at a common tick**, to shorten a cold resume. Round a cycle, replay goes at the speed of
  the hops from the snapshots' tick to the saved one, and that is up to one interval whether or not
  the snapshots agree. It would also send every snapshot at once. A shorter `--snapshot-interval` is
  the direct remedy.
- **Huge pages for a controller.** One is twice its memory limit.
- **One cell for all of a stage's readers.** What is left on dense plans is a flat cost for each
  link, so only fewer cells would remove it. That ends "one writer, one reader", on which ports,
  media and acknowledgements are built.
