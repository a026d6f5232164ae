# The floor of `--keep`, where regions are far apart

## Problem

`--keep` kept too much in three ways.

| Case | What it costs |
|---|---|
| Regions have [changed at different ticks](own-ticks.md), and the floor could not rest between those. | Changes that came more often than the regions' lead held the floor for good, on a sound railway. |
| One region is down, and the others keep all that they save meanwhile. | As much as the outage lasts, with an alarm. |
| Earlier models stay in `past.bin` until the next change. | About 0.7 MB for each change within the kept time. |

## Options

Only the last was built.

| Design | Verdict |
|---|---|
| A floor for each region, with volumes deleted in the order of their sealing | A region that is down has columns that end a few ticks apart. Its last inputs lie beyond any checkpoint, in volumes that the other regions want deleted, so the base would have to carry them. Recorders and every reader would need a first tick for each column. A mistake there loses data, to save room that [areas](links-and-areas.md) already save. |
| Cut the values out of volumes, as `prune` does | The indices stay for ever, and every copy and repair would have to accept such volumes. |
| Hide an earlier model's ticks once the floor has passed the change's least tick | It frees no more room than the next, and would hide a wrong value that the floor must keep. |
| **The base has the state of each model that runs at its tick** | Nothing is deleted in a new way. Every value at or above the floor can still be verified and replayed. |

The states follow the base's other bytes, so an earlier release's base reads as having none.

So the second case [stays open](bugs/a4-checker-stands-still.md#why---keep-still-counts-by-the-slowest-stream), and so does [the third](bugs/h24-earlier-plans-never-dropped.md).

## What we found

- A checkpoint fits any model with memories of the same shape. So a base that lacks an earlier model's state must be refused for that model, and must not stand in with the later model's.
- The checker looked for a plan's wrong values only while the floor was below the plan's least end. After a restart it would have dropped a wrong value of the region that was ahead.

## Measured

Three stations were up to 1,100 ticks apart, with `--keep 3s` and a change every 9 s. The first recorder was killed at every third change. After each change, `verify` passed and `replay` matched `export`.

| After change | 1 | 4 | 8 | 12 |
|---|---|---|---|---|
| Floor before | 300 | 300 | 300 | |
| Floor now | 300 | 1,500 | 3,900 | 5,700 |
| Volumes on one disk before | 15 | 48 | 94 | |
| Volumes now | 14 | 43 | 37 | 39 |
