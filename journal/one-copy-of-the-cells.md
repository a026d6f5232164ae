# One copy of a controller's cells

## Problem

A leader's trigger of `junctions` took about 150 us, and a standby's 74. In a profile, the channels' own copies of the cells had 7.7 us of the first and 5.0 of the second, beside their share of `memmove`.
Each channel kept every incoming and every outgoing cell, and fetched all of them into the cache at each trigger. A sample was copied three times before it was parsed, and a written cell four times.

## How it was measured

Runs in turn differ by a third on a shared machine, so `scripts/bench-trigger` runs several builds at once, on the same cores and with the same model. Two runs of one build then differed by 2% for leaders and 6% for standbys.
Builds that run side by side also push each other's code out of the caches, so each costs more than it does alone. Only the shares mean much.

For finer work we recorded all that 64 controllers sampled in 12 s, and replayed that under `callgrind`. That counts instructions with no noise, and a digest of the written cells shows that two builds agree.
Both builds were programs with only a controller in them, and the release's settings.

## Options

| Option | Instructions in a leader's trigger | Leader, us | Standby, us | Kept |
|---|---|---|---|---|
| A copy for each channel, twice | 158,900 | 182, 186 | 89, 94 | |
| One inbox that both parse in place, and an outbox for each | 149,700 | 182 | 88 | yes |
| That, with one shared routine for all varints over a byte | 154,400 | 181 | 90 | no |
| No copy at all: the channels read shared memory | | | | no: the two could see different samples |

**By itself the change saves 6% of the instructions, and no time that this run could tell from noise: 1% for leaders and 4% for standbys.** We had guessed 5% and 8% from the profile.
The misses that the copies had taken probably moved to the next code that touches those lines. It is kept since it has less to fetch, and since a shorter trigger needs cells that cost nothing while they are idle.

## Why the channels stay independent

Each channel hashes a sample with its own code just before it parses it. A bit that flips in the inbox before that makes the sample no news. One that flips between channel B's check and its parsing is still there at channel A's check,
so the channels differ. What each writes never shares memory with the other's.

## Where a trigger's time goes

We timed the two channels inside real leaders, without their hints to the cache. Each figure is the mean of 30 controllers' medians.

| Before the channels run | Leader, us | Standby, us |
|---|---|---|
| nothing | 54 | 12.7 |
| all their data is read | 47 | 11.0 |
| a copy of them runs the same trigger, which warms code and branch predictor too | 25 | 3.6 |

So a trigger that had no miss at all would still spend 25 us on instructions, and cold code costs as much again. The hints take about 20 us more, and the kernel with the return from it 30.
Fewer instructions and less code matter as much as the layout of the data does.
