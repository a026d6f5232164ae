# A4: the checker stood still unseen, and `status` said healthy over a broken `assert`

Found by model-run outside testing of 0.4.0, in four ways.

| How it showed | Cause |
|---|---|
| An `assert` broken in one region raised no alarm while another was down, slower by design, or had once been paused. | The checker replayed up to the least end of all columns, and regions never catch up with each other. |
| One flipped bit in a file of the first recorder's host turned the checks off for good. | The other hosts stood by for that host's *recorder*, not for its checker. |
| With a state of over 8 MiB, nothing after the first checkpoint was checked. | The recorder refused the request, and the replay never passes a checkpoint that is not stored. |
| None of this was in `status`. | The process dropped each round's error. |

Reading showed a fifth: one zone without a quorum failed every round at its first question.

## The fix

- **Scouts** (`service/src/checker/scouts.rs`). A saved value never needs an input that is not committed, so a replay with those
  inputs unknown still gives it. Columns are grouped by where they end, and each group keeps such a replay from round to round. They
  run whatever became of the whole replay, and leave out zones that do not answer.
- A checker stands by only for an earlier one that has got through a round in the last 25 s and not failed since. It asks that
  host's supervisor.
- A host's request to seal has no size limit. A client's still has.
- `status` raises `unchecked`, with the cause, when no checker has got through for a minute. An error in working out the floor was
  dropped too, and now counts.

## Designs that were dropped

- *One replay from the least end to the greatest at each round.* Its cost grows with the lag, which has no bound.
- *A replay for each of the plan's regions.* An `assert` can span regions that the plan does not link, and the checker should not
  rest on the planner that it checks. Grouping by ends needs no plan.
- *One interpreter with each region at its own tick* would cost one replay for any number of regions. But the reference would need
  its own idea of regions, and would still miss the ticks by which a stalled region's columns differ.

A group's boundary can fall inside a region, since a stream behind a `pre` is ahead of its input. That scout's state is then unknown
for good in anything that accumulates. So a state is kept only if every saved value of its columns was known on the way.

## Cost, and what is left

Each group costs about one more replay of the whole model. There is none while the whole replay is under a round behind, as in a
healthy run of one region. A scout's state is not stored, so after a restart the checker replays all by which a region is ahead.

A checker that starts while a zone is down cannot begin, and raises `unchecked`.

## Why `--keep` still counts by the slowest stream

Let one region stand at tick s, and another be at t, far beyond. `status` raises `keep_exceeded`. With the stored formats as they are, no input of the second from s on can go:

- The only stand-in for dropped inputs is a base, which has one tick and the whole model's state. A later one than s needs inputs of the first region that do not exist yet.
- Without those inputs, or a state of its own, nothing could `verify`, `replay` or `change` the second region again.
- A volume is deleted by its name, which has one reach for all columns of its zone. One that goes at t may hold the first region's last ticks, which are above s.

We tried the smallest case, in which the first region has no memory, so that the whole state at t is known. With that region paused at tick 9, we set the floor to 811, and let it go on.
Its new ticks were then gone as they were saved: `export` exited 0 with none of them, and `backup` and `change` failed with `tick 71 is gone` and `tick 74 is gone`. So one floor cannot serve.

A prune of the second region's outputs needs no base. But its mark has one tick for a zone, so it would hide the first region's outputs as they come, and the inputs would
still fill the disk. So a fix takes a base with a tick for each region, and a reach for each in every name. `old_ticks_of_one_region_are_dropped_while_another_is_down` is expected to fail.

## Tests

`tests/service/checker.rs` has four, which all failed before. `monitor/src/diagnosis/checks.rs` tests the two alarms.
