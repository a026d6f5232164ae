# The stored formats of 0.5.0

## The check

The tests open data that earlier releases recorded. This check had the releases' own binaries make new data instead: `junctions` on 12 controllers, with a `set`, a change, a backup and a cursor. Each run was then killed whole or stopped,
and taken on by the changelog's steps alone.

| Release | Set-up | Ended by |
|---|---|---|
| `18f93c1f` | one machine, with standbys and a driver | a kill |
| `18f93c1f` | four hosts | `stop` |
| `18f93c1f` | four hosts with field inputs | a kill |
| `18f93c1f` | four hosts with standbys | a kill |
| `18f93c1f` | four hosts with both, which needs `bundle --from` | `stop` |
| `09e9a1b` | one machine, with standbys and a driver | a kill |
| `09e9a1b` | four hosts with standbys | a kill |

Every value that the release had exported was compared after the resume, after another change, and after the old binary had been tried on the data. The deployments also had an `issue`, an `upgrade`, a `replace` and a `revoke`, both before
and after that change. The cursor went on at its next tick. The backup was read, brought up to date, and restored. No value was missing or different. Releases before `09e9a1b` were checked only by their recorded data and by the outside scripts.

`model --placement` refuses a plan of an earlier release, which stored none. After a kill and `bundle --from`, `events` reports a gap.

## What it found

- [A bundle that was issued after a change could not be opened](bugs/n-issued-bundle-lacks-earlier-plans.md).
- Three files had changed under format 4. `opening.bin` had gained a variant for the counts of trains, and the manifest and the plan's description each a last field. This version read both forms, but the release called the new `opening.bin` damaged.

| Option | Verdict |
|---|---|
| A number for each kind of file | Each writer and reader needs its own constant, and the next addition is as easily forgotten. |
| A new number only in a file that uses the addition | `past.bin` did that for changes at different ticks. It gains nothing, since the release refuses the recorders' stores anyway. |
| **Format 7 for all of a plan's files, with format 4 read as it is** | Chosen. It also removed that special case. We first took 6, and a test showed that one flipped bit turns that into 4 unnoticed. |

## Recording this release

`scripts/record-release` runs with this version's binary. An archive is named by its commit, and only a later version needs it. So it is made from the released commit, as the first step of the next version.
