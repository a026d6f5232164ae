# Dropping old history while the railway runs

## Problem

At 640 controllers with live inputs a recorder stores several gigabytes a day. `prune` needs a stopped host, and keeps every
input. History is a chain of volumes in which one name stands for all before it, and repair, backups and changes all rely
on that: a missing volume is damage, and is fetched again.

## Options

None of the losers was built. Each fell to a case on paper.

| Where the floor is | Verdict |
|---|---|
| A file on each shelf, as for `prune` | A shelf outlives its history. After two disks are put back, the third would spread a floor beyond their last tick, and they would delete all. |
| A volume number in each chain | The chains of earlier plans never get another volume, so they could go only whole. |
| A tick, named by each volume of the present chain | Chosen. Ticks run on across plans, so one number serves every chain. |

| How a fetch knows that a link is dropped | Verdict |
|---|---|
| It asks, and takes "lost" for "dropped" | Real loss would pass unnoticed. |
| Each link has its target's last tick beside it | Deleting still needs every file's index: half a million reads a minute for a year's shelf, or a list in memory. |
| The name has it | Chosen. It is also the file's name, and 90 minutes of ticks share a directory, so deleting lists two directories. |

**The base is a volume of its own, in every zone.** Checkpoints are in the first zone's chain, and are lost when two recorders
seal at once and the other's chain wins. That costs a few seconds of replay for an ordinary one. For the one at the floor it would
leave all kept ticks without a state to begin from.

**Readers get one step, and no lease.** A lease would let a client with a full pipe fill the disks. `verify` and a backup are many
times faster than the railway, so they are at risk only as they begin.

**A backup does not follow the floor.** A daily backup that mirrored a run with `--keep 2d` would delete the only copy of
everything older, as a side effect. It keeps all, and is refused once there is a gap.

## What the tests found

- A restore began a region whose streams had all stopped at the tick of that stop, which was far below the floor. Without a
  floor the same would have replayed the whole run since.
- A cursor's digest covers its last one to two hours. With a shorter `--keep`, every resumed `watch` would have failed for ticks
  that it had seen. It now goes on without that comparison.

A real run with `--keep 20s` crossed tick 250,000, where volumes get a new directory, and nothing went wrong. A `watch` missed no tick, a backup followed every 4 s, the old directory was deleted,
a disk that was wiped afterwards was filled, and `verify` passed on the run and the backup.
