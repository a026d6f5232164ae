# The baseline: textbook LTTA

Later figures are measured against commit `3a73aed`, tagged `baseline`. It has windows of delays + 1,
one firing for each stage and trigger, no ride-through and no shadows.

## What it already had

The plan was one recorder first. But inputs must be committed before use in any version, so the log
was built once, with three recorders, snapshots and restarts. The baseline therefore pays the same
fsyncs as the product, and the comparison shows the planner and the pace alone. It also has nine
segments at 640 controllers, where the product has three; see [segment size](segment-size.md).

## Its rates

`SECONDS_TO_RUN=16 scripts/bench KIND`, once each on a fresh seed, on an idle virtual machine with 32
AMD EPYC cores. In every run, `export` was byte-identical to `reference`.

| Kind, 640 controllers | Bound, Hz | Slowest stream, Hz | Of the bound | CPU, us a controller-tick |
|---|---|---|---|---|
| `line` | 50 | 26.6 | 53% | 186 |
| `junctions` | 50 | 25.4 | 51% | 237 |
| `junctions`, 1,000 controllers | 50 | 24.0 | 48% | 358 |
| `mesh` | 50 | 25.6 | 51% | 246 |
| `regions` | 50 | 25.1 | 50% | 209 |
| `clique` | 50 | 22.2 | 44% | 552 |
| `reconvergent` | 50 | 2.2 | 4% | 1,423 |
| `pairs` | 25 | 20.2 | 81% | 204 |
| `routes` | 12.5 | 17.1 | 137% | 245 |
| `ring` | 3.125 | 5.3 | 170% | 662 |
| `bunched-ring` | 3.125 | 4.7 | 149% | 675 |

## What the figures said

- A window of one row makes every link a two-hop cycle of value and acknowledgement. Some link always
  has unlucky phases, so a large model settles at half rate whatever its shape.
- Paths that split and rejoin collapse, as a study made before the build had predicted (9% there).
- Long cycles are not the problem that they seemed. A mean hop is about half a period, so the
  textbook design already beats their bound. No window can help them, which left [shadows](shadows.md).
- The idle cost was 2.1 to 2.3 cores, so CPU for each tick is mostly a matter of the rate.
