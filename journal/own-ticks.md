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

## Not done

- `--keep` still has one floor, for [the reasons in A4](bugs/a4-checker-stands-still.md#why---keep-still-counts-by-the-slowest-stream). Memories that are held still give a base with a tick for each region. A volume's name, a recorder's floor
  and every reader's first tick would still need a reach for each region. Changes that come more often than the regions' lead keep the floor where it is.
- `verify` checks the state from which a model was carried only at the least tick. For later regions, only the cross-check has compared it.
- The simulators hold all regions at one tick. Only tests on real processes cover several.
- With several groups, their last ticks are read one after another in the gap. That has not been measured.
