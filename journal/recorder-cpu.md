# What a recorder can spare

## Problem

Recorders took about 40% of all CPU. In a profile of `line` at 640, the committing thread had 43% of their samples in the kernel and
38% outside it, and the compactor 16%. The [step](group-commit.md) is the one large lever, and a longer one delays every reaction.

## Options

| Change | Share of samples before | Kept |
|---|---|---|
| A checkpoint copies one log at a time, and recent values keep no times | 5% in the compactor's new pages | yes |
| The journal grows by single pages. ext4 goes through all of a large cached piece at each fsync. | 3% | yes |
| Touched logs in a bit set, and one mark a log in each step | about 2% | yes |
| `O_DIRECT`, with or without `O_DSYNC` | | no |

The kept ones were timed together, at `06756d7` and `3b8365a`: three runs of 26 s in turn, both kinds side by side on 16 idle cores each.

| Recorders, us a controller in 20 ms | Before | After |
|---|---|---|
| `line` | 24.5, 25.2, 28.3 | 22.7, 23.2, 24.1 |
| `junctions --no-shadows` | 24.0, 24.8, 27.8 | 22.5, 22.7, 24.3 |

That is 8%, and it does not show in the total of all processes, which varies by more.

We expected direct writes to save the page cache's work. A loop that only wrote and synced a page every 5 ms took 260 to 325 us of CPU a
commit through the cache, and 245 to 280 without, on a loaded machine; sleeping alone took 35 to 40. The cost is the three waits for the
disk. What remains outside the kernel is mostly cache misses on cells that a medium has just written.

## The gap beside a paused recorder

A `watch` once saw 133 ms. Ten more pauses, with every stage of the recorders timed, gave at most 75 ms, so **the cause is not known**.
Commits took 10 or 11 ms four times, and never more. A checkpoint kept its recorder's clients out for 10 to 18 ms while it copied all entries,
which it no longer does. With one recorder paused, a slow fsync on either of the others adds to the gap in full, and the run that
missed shared its machine with another cluster. That is a guess.
