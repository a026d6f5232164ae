# Regions that change at their own ticks

## Problem

Regions that share no signal drift apart without limit, and a change had one tick for all. So after one of two stations had been down, the next change halved the other station's rate for twice that time.
[D6](bugs/d6-change-holds-a-region.md) had rejected a tick for each region, since every reader takes a model to begin at one tick.

## Options

Only the chosen design was built. The others fell to cases on paper.

| How history says it | Verdict |
|---|---|
| One tick, and regions that the change leaves alone may be past it | No reader changes. But it fails if the edited region is the one that is ahead, which is the usual case after an outage elsewhere. |
| An edition, a replay and a checkpoint for each region | Every reader would run many replays, and regions differ from one model to the next. |
| One edition from the least tick, whose replay holds a memory still outside its region's ticks | Chosen. Checkpoints, the checker and a restore go on with one whole state. Only `replay` has to merge two models in one row. |

| How a controller knows a buffer's limit | Verdict |
|---|---|
| A region number for each buffer | The regions depend on the next model, so the hold would carry a table for each controller, which allocates nothing once it runs. |
| By the tick at which the buffer is | Chosen. The hold has a fixed size. Regions that are too near to be told apart are cheap to bring together. |

## What we found

- Two stations' tick counters are one class in the proof, and differ in a state that is composed from two ticks. The check that a class still has one value now goes by group.
- A second change can come before the last region has reached the first change's latest tick. The whole replay then has the other region still in its first state, and the test saw a true property refused as broken.
  Such a region is now taken after its own first tick, whose inputs are in the log.

## A second reader's trial

Three stations ran on six hosts. Each of four seeded walks had 15 steps: a station's outage, changes that edited, added, dropped or joined stations, a change round a stalled station, a restart of all hosts, and a backup and restore.
During some changes, `change` or a host was killed, or a host was frozen for up to 7 s. After each step a script ran `verify`, compared `export` with every earlier export and with `replay`, and recomputed each value.

Those walks found nothing. Both bugs were first seen by reading:

- [A station that was dropped and brought back](bugs/n-dropped-region-comes-back.md) gave saved ticks second values. The walks had used no name twice.
- A wrong value in a region that was ahead made every change fail. `change` goes on over a wrong value only if it has warned of that, and it had looked only as far as the least tick. It now replays to the furthest tick
  first, which costs one more replay of the lead. To pass the value when it turns up would be cheaper, but `repair` and a change without `--yes` must know beforehand.

## Not done

- `--keep` still has one floor, for [the reasons in A4](bugs/a4-checker-stands-still.md#why---keep-still-counts-by-the-slowest-stream). Memories that are held still give a base with a tick for each region. A volume's name, a recorder's floor
  and every reader's first tick would still need a reach for each region. That floor does [move through such changes](floor-through-changes.md).
- `verify` at first checked the state from which a model was carried only at the least tick. [That is mended](bugs/k27-verify-skips-later-regions.md).
- The control plane's own simulator has one count of ticks, since it passes a limit on unread. The cluster's simulator runs the same coordinator and hosts over real controllers, and has regions.
- With several groups, their last ticks are read one after another in the gap. That has not been measured.
