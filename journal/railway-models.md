# Generated railways that cannot hide a wrong value

## Problem

Comparing outputs with the reference proves little if wrong values do not reach the outputs. Railway logic is very good
at masking: aspects stay put for seconds, `min` discards all but one authority, and one occupied track overrides
everything else.

To measure that, a mutation test hands one block, once, the previous or the next tick's value of one signal from
another block, wherever that value differs. It covers all ten kinds at 9 controllers and 1,500 ticks of moving trains,
and looks at the outputs of that tick and the next.

| Outputs examined | Mistakes | Seen |
|---|---|---|
| aspects, occupancy, points, barriers and brakes (mistakes in the codes themselves left out) | 6,317 | 1,295 (20%; 10% on `mesh` and `clique`) |
| those and the `check` streams | 20,837 | 20,837 |

## Choice

Every block folds what it reads and keeps into a safety code, modulo the prime 65,521, which ends in one `check` stream
for each controller. The fold is linear, so one changed argument always changes it. Two effects of one mistake can still
cancel, about once in 65,521 times; none did in the test. A heartbeat changes the code at every tick, so a stale sample
is wrong even on an empty railway.

The code travels in the telegram that crosses each link anyway, with the same delay, so it adds no hop and changes no
cycle ratio. The alternative, not built, was to make every signal an output. That would more than double the streams,
and would show only what a producer computed, never what a consumer was handed, which is the thing that the runtime can
get wrong.

The cost falls on the runtime, not in its favour: every link changes at every tick, and a `check` stream is 16 bits a
tick that no compressor can shrink.

## Five blocks a controller, whatever the shape

Three blocks are fixed. Blocks that merge telegrams take three inputs, or the fewest more that leave a fifth of the
remaining blocks free, and lineside equipment is scattered at random to make up the total. That gives junctions dozens of
blocks with no special case. An all-to-all group cannot have both five blocks a controller and three inputs a block, so
`clique` keeps the block count and has blocks of up to 199 inputs.

## What failed

`clique` at 10,000 controllers, with groups of up to 64, passed the front end's limit of 16 million inlined values. Its
later groups now shrink beyond 1,000 controllers.
