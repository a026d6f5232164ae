# How the reference evaluates

## Problem

The reference judges every run, so it must be plain, and share as little as it can with the runtime. It must also run every model
that is acyclic scalar by scalar, and for those no order of equations exists: in `n = delay(n + x)` or
`a[i] = a[i+1] + x`, an equation reads its own target. And it must be quick, since `verify` replays all of a run. At 50
ticks a second it would take as long as the run did.

## Options

Both start by writing one rule for each scalar of each instance, straight from the meaning of its form.

1. **On demand** (commit d5544b9). Each tick asks for the outputs and the memories' next values, by recursion with a memo.
   It needs no order and skips untaken branches. It is the usual way to write such an interpreter.
2. **Scheduled.** One depth-first search, with its own stack, puts the rules in order. A rule that only copies another is
   given its slot. A tick is one loop over all the rest.

Ticks a second on a loaded machine, from `cargo run --release -p reference --example rate -- MODEL INPUTS`:

| Model | On demand | Scheduled |
|---|---|---|
| Junctions, 3,200 blocks (3 runs) | 43 to 56 | 1,237 to 2,005 |
| Mesh, 3,200 blocks (3 runs) | 44 to 50 | 1,507 to 1,691 |
| Junctions, 32,000 blocks (1 run) | 5 | 185 |
| A chain of 100,000 equations (1 run) | stack overflow | 3,252 |

## Choice

Scheduled. It is about 30 times faster, although it computes untaken branches and assertions, which the other did not. We
did not profile the gap. The on-demand version clears and walks a memo of every scalar at every tick, copies included, and
the schedule pays for those once.

The cost is that the reference now resembles the flattener, which also inlines and sorts. They stay apart where it matters:

- They share no code beyond the front end, and the reference folds, merges and prunes nothing.
- A computed index is one rule that looks up its element. The flattener builds a chain of selections.
- The reference's arithmetic is the front end's constant folder, which does machine integers in 128 bits. The runtime has its
  own, in 64.

An input that `verify` does not have yet is *unknown*, and spreads like an undefined value. One case needs care:
`undefined or unknown` is unknown, since a true input would have made it true.
