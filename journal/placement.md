# Automatic placement: line up, cut, and reweigh the critical cycles

## Problem

`--controllers N` should give the best cycle ratio at even load, within a second at 3,200 blocks.
The ratio is set by one worst cycle, so a small total cut, which graph partitioners aim for, is not
the goal: one same-tick link cut inside a section halves the rate of a whole line. We did not try a
partitioning library.

## Choice

Blocks are lined up so that heavy links are short, and the line is cut by dynamic programming.
Howard's algorithm then finds every worst cycle, their same-tick links double in weight, and it all
repeats, up to 16 times. The rounds work on stages made with each block on a controller of its own,
which are exact for any placement and far fewer than the signals.

Cycle ratios for the 3,200 blocks of `generate KIND --controllers 640`:

| Kind | the generator's own, on 640 | on 640 | on 400 | on 64 | on 4 |
|---|---|---|---|---|---|
| line, mesh, reconvergent | 1 | 1 | 1 | 1 | 1 |
| junctions | 1 | 0.5 | 0.6 | 1 | 1 |
| ring | 0.062 | 0.135 | 0.226 | 1 | 1 |
| bunched-ring | 0.062 | 0.124 | 0.203 | 0.870 | 1 |
| routes | 0.25 | 0.333 | 0.5 | 1 | 1 |
| pairs | 0.5 | 0.5 | 1 | 1 | 1 |
| clique | 1 | 0.5 | 1 | 0.667 | 0.667 |

It beats the generator on rings and routes by moving blocks that are on no cycle out of the way. It
loses on junctions and cliques. The generator gives a hub dozens of blocks, which is not an even
load. The clique's 0.667 is a weakness of the search: it has so many links that it gets only three
rounds, and an earlier setting reached 1 there.

## What was tried

- **A limit of 1.5 even shares** (fadcb21) gave 0.095 on the ring and 0.2 on routes, which is worse
  than the generator. Twice the share gave the table above.
- **Twice the share from the first round** cut lopsided pieces for no gain: 53 to 1,672 blocks and
  inputs on 4 controllers for `regions`. The limit now starts near even and loosens by rounds, and
  the first placement with the best ratio wins: 579 to 1,383.
- **A tight first limit on small pieces** parted sections that fitted well together: the line on 640
  kept its ratio but had 3,361 exports for 1,901. The limit now leaves room for three more blocks.
- **Keeping the first line and only cutting again.** We guessed that lining up afresh each round kept
  the search from settling. Keeping the line was worse: 0.4 for 0.5 on junctions, and 0.645 for 0.976
  on a ring on 64. Lining up every sixth round, with a factor of 2 or 1.4, was no better than every
  round.
