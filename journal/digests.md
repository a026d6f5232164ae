# Digests: telling histories apart by content

## Problem

[Eras](eras.md) left two ways to a wrong value, and 0.3.0 listed both as limits.

- **A memory image.** A writer that goes back with its memory keeps its epoch, so old receipts cover its new entries. A guard on lengths still let
  51 of 100 seeds break a promise at 20 ms, and about 20 at any length if a recorder went back too.
- **A revived input.** A backup holds a reading that was never committed. The tick is latched again, another zone saves what follows from the second
  reading, and the backup comes back. All counts agree. A test in the simulator asserted the wrong value.

Both have one cause: an epoch, a length and a tick are names that a node gives out, and one that goes back gives them out twice.
[The rules](../docs/internals/eras.md#digests-and-forks) are what was built, in `8413a38` and `cb798d5`.

## A digest in every entry

We had turned a chain down because a store dropped parts of old entries, and could not compute it again. Now a recorder keeps whole entries from a log's
first index on, and anything older travels as sealed volumes. So every entry that is compared can be hashed, and cells carry one digest for a run of entries.
The hash is XXH3 with 64 bits: the faults are accidents, and datagrams are authenticated apart from this. The cells between recorders have a row for each log,
and take 32 bits. A collision there only delays the finding, since the next entry gives other bits.

The longer of two branches is not the right one: it may be a rolled-back writer's lost end. So a fork waits for the third disk, and the branch that two hold wins.

## A revived input: three designs

Controllers' own snapshots are the trouble. A consumer that has saved a snapshot after the second reading will never replay that tick, so nothing compares it.

| Design | In a calm run | At a start | Why not |
|---|---|---|---|
| Replay the reference from its last checkpoint, in doubt | nothing | up to 1.2 s at 2,500 ticks a second, after fetching every zone's inputs | The snapshots are still unchecked, so each must be replaced, which is a change of plan. It sees nothing of a rollback that opens no era. |
| A digest on each link, and nothing saved until they match | a hash of each row at both ends | a wave along the railway; [such a wave](restored-zones.md) took 13 to 21 s on `line` | Every controller must be up, and the hold is a second protocol. |
| **Both: digests on links, and a replay from the snapshots in doubt** | the same hash | nothing, or the replay below | Chosen. |

The first two rows were not built; their figures are from the reference's benchmark and from the earlier wave.

With a digest in each snapshot, an opener can check snapshots against each other without going further back. It runs the controllers' own `Engine`s from their
logs, and compares each mirror's digest with its producer's. That takes 110 lines, and no checkpoint. The digest is a sum, so a producer can move it back
over the rows that it keeps, and needs no digest for each consumer. Since it is there, a running mirror checks it too, which finds a rolled-back zone at its first row.

## When to replay

Always replaying would be simplest. In the simulator, with 640 controllers, standbys and zones of 18, on a loaded machine:

| Model | The counts, ms | A replay, ms | Its entries and code, MB |
|---|---|---|---|
| `line` | 2 to 7 | 61 to 129 | 1.1 |
| `ring` | 7 | about 200 | 1.9 |
| `junctions` | 5 to 25 | 370 to 530 | 2.5 |
| `mesh` | about 90 | 800 to 1,600 | 3.6 |
| `clique` | 200 to 360 | 1,750 to 2,200 | 21 |

That is too much for one small machine while the whole railway waits. So an input must be *proven* where it can be. Of 120 power cuts on `line` and `junctions`,
a third each of all zones, of one zone, and of all with a disk lost:

| What proves an input | Cuts that needed a replay |
|---|---|
| a stored mark | 46 |
| **a stored mark, or two receipts that the disks remember** | 0 |

An input leaves its controller before its mark is on any disk, which is why marks are not enough. A receipt costs no write of its own. That two disks merely hold an entry
proves nothing, since one may have fetched it after a higher promise. Waiting for three receipts would have put the slowest disk into every reaction.

## What it costs

CPU for each controller-tick was 4%, 2%, -2% and 4% higher in four pairs of runs, side by side on a loaded machine with 80 controllers. Runs in turn at 640 could not
tell the two apart: they differed by half among themselves.

Bytes on the loopback rose by a quarter, from 17.1 to 21.4 MB/s on `line` and from 21.8 to 27.0 on `junctions`. Most of that is the rows between recorders.
Nothing was added to a reaction. [A cold start](figures-of-0.4.md#a-cold-start) takes 1.2 to 1.4 s.

After a power cut, each of 108 recorders canvassed all the others, which makes 11,556 connections. They now ask the first zone who is first, and 321 pairs talk. In the simulator
an era opens 51 ms after all recorders start, 65 with a disk lost, and 255 if one zone starts among running ones, of which 200 is the wait for its turn.

## What went, and what stayed

We took out each defence and looked for a check that fails.

| Went | Because |
|---|---|
| each era's rank of every log, and the three tests on them | Digests say whether two disks agree. A lineage is now small enough for 256 eras. |
| setting aside a disk from before the remembered eras | It was a fault: one stranger with over 32 eras outweighed two true disks. |
| a writer's demand that recorders find its entries | It is one more doubt. |
| four polls in five | A recorder polls one other at a time, and not five. |

| Stayed | Without it |
|---|---|
| `witness/` | A run of one zone goes back unseen, which earlier releases refuse. |
| the clock that a poll quotes | A zone that goes back with its memory, and whose rows nobody has used lately, saves ticks again for as long as that lasts. |
| claims from cells | A zone that is put back under its running host loses what only those cells know. |
| lineages between zones | Counts and digests cannot say which of two histories is the abandoned one. |
| the era in cells, receipts and writers | A sleeper from an abandoned history is obeyed, or its receipts count. |

## What the checks found

Each of these was our own fault, and is now a test.

- A recorder that doubted opened era after era while it copied a long log. A doubt is now answered when the recorder is marked, and not when it is complete.
- A replay stopped short of rows that its goals held back, and refused a sound run in 2 of 2,500 seeds. Every sound storm now ends with a forced replay.
- Once polls were staggered, a closed recorder could rejoin an era that it knew to be over.
- A claim with a digest was displaced by a higher one without.
- A consumer that went back below what its producer had forgotten stalled, and nobody was named. Lost rows are now a sign too.
- A partial copy outgrew the peer that it came from, once in 4,000 seeds.
- A peer's survey raised the start numbers of remembered receipts, so that they never counted together. Nothing was wrong, but sound starts replayed. Only the table above showed it.

| Check | Size | Result |
|---|---|---|
| The model, with a writer's image and a later boot | 317,868 states | nothing lost |
| Every opening of an era with two upsets | 596,000 schedules | one history |
| Three linked zones, five kinds of storm | 20,000 seeds each | one history, no false refusal |
| The simulator, nodes put back with their memory | 2,400 seeds, 6,070 rollbacks | no wrong value |
| The simulator, disks put back, with a forced replay | 1,600 seeds, 6,400 restores | no wrong value or false refusal |
| Real processes | a controller's memory written back; a revived input on six hosts | goes on; names the zone |

A recorder's image was never tried on a real process, since its threads and files need a hypervisor.

## What is left

A claim below a log's first index is checked by its length alone. Rows that a restarted mirror takes again are checked only with the first new one.

One seed of 16,200 more stalls, with no wrong value: `seeds 740588 --images --standby`. A standby is elected and announces its epoch. Then the home and all three recorders go back with their
memory to before that. The home leads again under the same counter, and its neighbours go on routing to the standby.
