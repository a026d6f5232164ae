# Stages: merge only where no path changes

## Problem

A stage fires as one, so it waits for everything that any of its operations reads. Firing a whole
controller deadlocks on A -> B -> A within a tick, and firing a whole block deadlocks on feedback
through a `pre` inside a called node; neither was built. One stage for each operation is always
right, but a line of 640 has 98,000 signals, and every stage, read and export costs time at every
trigger.

A rule that only protects the model's worst cycle is too weak. It lets a slow ring excuse new tight
cycles in a fast region, and lets one stalled block stop an unrelated stream beside it.

## Options

Both were built. Counts are for `generate KIND --controllers 640`, sensors not counted as stages.

1. **Equal signatures** (304cbee). A part's signature is the remote parts and local origins that it
   needs, each with its least delay. Parts with equal signatures merge, and so do parts that the same
   things need. A part that feeds only one other moves into it.
2. **That, then bisimulation and forwarding** (f888c70). Start with everything that is wired together
   on a controller in one class, and split classes until their members wait for the same remote
   classes at the same delays. Then a value that a remote reader gets beside a stage that reads it
   travels in that stage's row.

| Kind | Stages 1 | Stages 2 | Reads 1 | Reads 2 | Exports 1 | Exports 2 |
|---|---|---|---|---|---|---|
| line | 2,239 | 1,129 | 11,045 | 4,512 | 3,834 | 1,901 |
| junctions | 1,822 | 888 | 18,390 | 5,841 | 8,796 | 3,764 |
| ring | 2,221 | 1,424 | 7,943 | 4,272 | 1,920 | 1,123 |
| mesh | 1,788 | 880 | 29,246 | 8,773 | 15,360 | 6,456 |
| clique | 2,024 | 995 | 296,618 | 94,404 | 175,464 | 80,357 |

Simulated rates differed by at most 0.3 Hz on every kind. We kept the second.

## The wrong guess

We expected the first option to give about one export for each link. It gave three. A telegram has
three fields, and each field goes round the line on a cycle of its own: `code` needs the neighbour's
`code`, and `authority` does not. Merging from below can never join them, because each controller
waits for its neighbours to merge first. Starting from "all merged" and splitting does, and any path
through the classes still lifts to a path in the model with the same hops and delays.

The price is that an aspect now waits for its own controller's speed sensor, which only the check
code needs. We accept that because the two were already wired together on that controller, so
back-pressure coupled them within a window and a ride anyway. No stream waits for a new controller.

## Origins

A counter that reads nothing has an empty signature, so two unrelated counters would merge, and a
stalled reader of one would stop the other. Each sensor and each such state machine therefore counts
as a source of its own.

## How we know

On 3,000 random graphs with random placements, the tests check that the programs give the graph's
values, that the stages' worst cycle is no worse than the signals', and that with any one controller
down each stream gets at least as far as the model allows.

Signatures can take quadratic time on one huge controller. Past 2,000,000 steps a controller is left
in finer parts, which costs CPU and is never wrong.
