# Flattening: build everything, order it, and only then simplify

## Problem
The planner needs one graph of scalar signals. A cycle is judged per signal after inlining, so a variable can be
read before its equation is reached, across calls, and along a chain as long as the model. Controllers run every
operation that is left, 50 times a second.

## Choice
Four loops, none of them recursive: make a signal for every leaf, with a wire for every variable; sort them,
which finds cycles; simplify in that order; drop what is dead.

Simplifying while inlining would save a pass and the memory of the raw signals. It was not built. A fold such
as `false and x` would hide a cycle, so whether a model is accepted would depend on how clever the folding is,
and `reference`, which folds nothing, would refuse models that `run` accepts.

The size limit is worked out by arithmetic on each node before anything is inlined, so a model that doubles at
each call level is refused at once. The first count charged each instance for the whole width of its inputs.
That would have refused 3,200 blocks that each take one large array, although inputs are only views of the
caller's signals. They now count as one.

## What simplifying is worth
`generate junctions --controllers 640` (3,200 blocks), with each rule switched off by a temporary edit:

| Rules | Signals | Operations a tick | First-tick flags |
|---|---|---|---|
| only dead code dropped | 206,800 | 100,965 | 11,849 |
| + equal expressions shared | 140,184 | 100,325 | 2,490 |
| + constants and identities folded | 129,686 | 89,990 | 2,490 |
| + `c -> pre x` as one `pre` that starts at `c` | 113,695 | 78,141 | 0 |

Sharing removes under 1% of the operations: what it merges is mostly constants. The rule for `->` is worth the
most. An operation took 3 to 5 ns on a loaded machine, so the mean controller's 122 cost under 1 us of a tick,
and no compiler to native code was tried.

## What is never simplified
- **Nothing across blocks.** The user placed each block, and the bound is taken on the placed graph. Folding one
  block's constant into another could cut a cycle, and would run part of a block somewhere else.
- **Nothing that changes an undefined value.** `x * 0` and `if c then x else x` stay. The line of a fault is
  part of an operation's identity, so equal sums on two lines are computed twice, and a stopped stream names the
  same line as the reference does.

## The first version was not linear
It kept one hash table of expressions for the whole model (commit 5375330). Best of five, in three rounds on a
loaded machine:

| Table | 3,200 blocks | 32,000 blocks | Growth |
|---|---|---|---|
| one for the model | 56 to 76 ms | 1,061 to 1,453 ms | 18 to 19 times |
| one for each block (kept) | 47 to 63 ms | 653 to 780 ms | 10 to 14 times |

The number of look-ups is the same, so the likely cause is that the large table misses the cache on each.
