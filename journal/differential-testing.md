# Testing against the reference on random models

## Problem
Equivalence is the product, and the corpus is thin evidence for it: 113 models, few of them with a restart
inside a clocked call, a machine integer or an undefined value. Flattening, planning and shadows each rewrite
the model, and each could be wrong in a way that no corpus case shows.

## Design
`random-models` writes Lustre *text*, so the parser and checker are tested too. It makes models free of
same-tick cycles by construction: a definition reads only earlier ones, except under a `pre`. Two things then
put back the shapes that deadlock a naive runtime. Distant definitions share one equation, so blocks need each
other within a tick. And a node may have an input that it reads only under a `pre`, which callers feed with
any variable.

A stream ends at its first undefined value, so a model that is undefined everywhere tests nothing. Half of the
models guard every division, and are undefined only in untaken branches or on extreme inputs. The tests count
streams that vary, streams that stop and plans with shadows, and fail if there are too few.

`equivalence` compares at two levels, so that a failure names its layer:
1. the flattened graph, run directly, at every tick, even after an undefined value;
2. the plan on the simulated cluster, three times: textbook, tuned, and tuned with shadows.

A stop must have the same tick, line and cause as the reference's. Faults are `sim`'s job, not tested here.

## Results
`cargo run --release -p equivalence --example differ -- --seeds 50000`, at commit 7e2ed0c, 200 ticks each:

| Models | With shadows | Streams | That vary | That stop | Differences |
|---|---|---|---|---|---|
| 50,000 | 4,571 | 328,106 | 208,272 | 34,251 | 0 |

Before shadows existed, 400 models of 30 ticks also ran on real processes, and each export equalled the
reference's bytes.

## Finding nothing proves little, so bugs were planted
Each was put into `flatten` alone, and 2,000 seeds were run at level 1:

| Planted bug | Seeds that fail |
|---|---|
| fold `if c then x else x` to `x` | 72 |
| compare unsigned words as signed | 37 |
| restart an instance while it is inactive | 31 |
| report a division's overflow as a zero divisor | 24 |
| an inactive instance forgets that it was reset | 21 |

The rarest shows in one model of a hundred. So the quick set runs 2,000 seeds at level 1, where they are cheap.

## What went wrong
Every failure of a random model was the generator's. A fifth of the first models were ill typed, because it
wrote `uint8(a) + b`, which the parser reads as Kind 2 does: `uint8(a + b)`. Later, one in a hundred compared
two tuple literals, which the checker had begun to refuse, since newer versions of Kind 2 read them as sets.

The first run of the corpus on real clusters never ended, and the test had no time limit to say where. A
recorder bug that left the last tick unserved was fixed at about that time, and the hang has not come back, but
the two were not shown to be the same. Each run now has a limit.

## What this cannot show
The reference and the runtime share the front end. A model that the front end misreads is misread by both, and
only the corpus, whose traces come from Kind 2 and JKind, can show that.
