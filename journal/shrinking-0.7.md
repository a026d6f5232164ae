# Shrinking the source for 0.7.0

The aim was a source no larger than that of 0.6.0, with all of the new features. **It is missed by 14,200 lines, or 10%.**
We guessed that replaced mechanisms had left much dead or doubled code. They had left about 120 lines. The growth is features and cures that are in use.

## The count

It takes every line, blanks and comments too, of each `.rs` file under `crates/`, up to the file's `#[cfg(test)] mod tests {`.
It leaves out `crates/testing`, the folders `tests` and `examples`, and the files `tests.rs` and `build.rs`. That gives exactly the 138,221 that were stated for `f04df5c6`.
It includes 1,256 lines that only tests use: three model checks, `defects`, and the store in memory. Moving those would lower the count and shrink nothing, so they stay.

| Crate | 0.6.0 | 0.7.0 | Change |
|---|---|---|---|
| `core/protocol` | 16,435 | 18,665 | +2,230 |
| `tools/client` | 7,029 | 8,998 | +1,969 |
| `model/lustre` | 8,625 | 10,585 | +1,960 |
| `core/quorum` | 8,962 | 10,780 | +1,818 |
| `tools/opcua` | 0 | 1,177 | +1,177 |
| `host/node` | 5,166 | 6,273 | +1,107 |
| `tools/deploy` | 7,373 | 8,405 | +1,032 |
| `tools/supervisor` | 6,386 | 7,230 | +844 |
| `tools/control` | 2,805 | 3,275 | +470 |
| `tools/monitor` | 8,860 | 9,307 | +447 |
| `core/machine` | 1,211 | 1,550 | +339 |
| `lockstep` | 8,563 | 8,899 | +336 |
| `core/port` | 510 | 818 | +308 |
| `host/recorder` | 7,774 | 8,073 | +299 |
| `host/cells` | 1,582 | 1,861 | +279 |
| `plan/planner` | 9,720 | 9,950 | +230 |
| `tools/provision` | 3,670 | 3,898 | +228 |
| `core/comparator` | 236 | 397 | +161 |
| `host/field` | 4,352 | 4,115 | −237 |
| `host/modbus` | 5,564 | 4,633 | −931 |
| the others | 23,398 | 23,545 | +147 |
| **All** | **138,221** | **152,434** | **+14,213** |

The largest parts of the growth are the clients' feed (1,713), the checker and syntax of Lustre (1,882), the OPC UA server (1,174), the log's recorder (1,125), the medium (1,047) and the engine (829).

## What each step gave

The work began at 152,332 lines, at `a113e8cc`. Other changes went on beside it, and added more than it removed.

| Step | Lines |
|---|---|
| `c638d9d1`: seven unused functions, four unused dependencies, and the buffers' labels, which every plan made and nothing read | −65 |
| `b4ac947a`: one function takes mutexes, in place of nine helpers and a message at each call | −22 |
| `195d0c06`: one wall clock for six, and one way to give each item a thread for four | −17 |
| `d6f2fc6d`: two shorthands that only tests called | −8 |
| `e62d2a6f` and a later step: 14 import cycles are untied | +40 |
| `dc99f192`: the coordinator, a host's bundle and the supervisor's root are split | +42 |

A new file costs about ten lines of imports. No file of the product now has over 600 lines, but for the model check of trains, which has one job.

## How we searched

| Search | Found |
|---|---|
| Public names that occur once | Ten, of which one was dead. Common names hide the rest. |
| In a copy, each of the 8,967 public functions, constants, fields and variants got a numbered `#[deprecated]`, and `cargo check` listed every use | The rows above. About 20 more functions serve only tests and examples, most with several callers. `clap`'s macros hide uses, so one constant only seemed dead. We also deleted `Ages::of` and put it back: nothing here calls it, but it is how a Rust client of `watch` reads an age. |
| The same list, for fields that are set once to a constant, or never read | One field, and no option that nothing sets |
| Runs of six equal lines | 18 pairs, most of them in tests. Another 311 are alike only in shape. |
| Functions that share over half of their runs of five tokens | About 100 pairs, nearly all of three to five lines |

`parking_lot` is already built for the OPC UA server, and could have replaced the helpers for locks. But it spins and yields before it sleeps, which [harms threads with real-time priorities](spinning-channels.md), and it does not poison.

## Import cycles

A cycle here is a set of sibling modules that all reach each other, by `use` or by a path, with re-exports followed and tests left out.

| | Cycles | Modules in them |
|---|---|---|
| 0.6.0 | 51 | 182 |
| `a113e8cc` | 54 | 197 |
| Now | 40 | 160 |

The design review's count for 0.6.0 was 37. Four other definitions gave 30 to 42, and none gave that.
The large cycles remain: `net` (16 modules), `deploy` (11), the recorder's store (10), the planner's shadows (10), the command line (8), `carry` (8) and `protocol` (7).
Each has many edges, so moving an item does not untie it. We left the small ones in the engine, the field's cells, the medium and Modbus, since those run at every trigger or were being mended.

## Code for earlier releases

Nothing that the review names is left for an old *program* alone. `keeps_link_ages` and the tolerance in `stop` had gone before. The rest serves stored plans and keys:

| Code | Why it stays |
|---|---|
| `with_report_cells`, `add_report_cells`, `check_plan`, `check_hosts_scans_of_0_4` | An upgrade does not plan again. A run or deployment of 0.4.0 goes on with its stored plan, and these mend or refuse one that is unsafe. |
| Trust in the first root heard | A plan of 0.5.0 names no root. |
| The fallback key for links | Bundles from before areas have no secret for links, and an upgrade keeps a host's keys. |

`unless_at_end` is gone, and no decoding error becomes a default. In its place, `decode_earlier` lets a file of an earlier format lack its last one or two fields, after its checksum has passed.
**That is not a type for each version.** Such types would add lines to the readers of all stored data, and a base has no format's number to choose one by. We did not begin that just before a release.

## What it would take

The sizes are estimates, from the review or from the files' lengths. Each row takes something from users, or redesigns something that works.

| Step | Lines | Cost and risk |
|---|---|---|
| Build `watch` on the feed, so that one reader follows the recorders | 1,000 of 4,400 | Medium. Cursors and the vote on each value are there. |
| Read releases up to 0.3.0 only through 0.6.0 | 1,200 | Low, but it breaks the promise that every release's data opens. |
| Refuse disks that were put back, and do not undo a change | 700 | High |
| Keep fewer kinds of shadows | up to 700 | Low, but some kinds of railway lose their rate. |
| Delete `prune`, and require `--keep` | 500 | Low. Users can no longer keep inputs without outputs. |
| Make `run` a deployment of one host | 400 | Medium. Every test of a run takes other paths. |
| Plan again at an upgrade | 300 | Medium. Old deployments would need new bundles, or a change. |
| Fold the linker's datagrams into the medium | 200 | High. Media would have to outlive plans. |

All of them make about 5,000 lines. The other 9,000 could only come from taking this version's features and its speed out again, so we see no honest way to the old size.
A better aim is that the next version does not grow, and begins with the first row.
