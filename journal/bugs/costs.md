# What the fixes cost

`scripts/bench junctions 640`, on an idle virtual machine with 32 AMD EPYC cores. The release `09e9a1b` and `d86f8d3` ran in turn, three times each, with fresh seeds, and every saved
value equalled the reference. Each cell has all three runs.

| | 0.4.0 | With the fixes |
|---|---|---|
| Slowest stream, inputs from a file (Hz) | 49.90, 49.86, 49.93 | 49.80, 49.88, 49.88 |
| CPU (us a controller-tick) | 73.3, 74.4, 74.2 | 77.1, 75.7, 80.6 |
| Slowest stream, `FIELD=1` (Hz) | 50.02, 49.91, 49.89 | 49.88, 49.91, 49.82 |
| CPU | 81.3, 76.7, 80.1 | 81.5, 84.0, 90.7 |

A later commit, `41bda84`, gave 49.87, 49.81 and 49.84 Hz with `FIELD=1` over 12 s, and 75.8, 73.5 and 75.7 us. In turn with it, 0.4.0 gave 49.92, 49.79 and 49.79 Hz, and 71.6, 75.2 and 68.9 us.

In the same way, `164cd25` gave 49.95, 49.96 and 49.79 Hz, and 81.1, 81.8 and 79.4 us, against 49.87, 49.86 and 49.72 Hz, and 79.4, 81.5 and 76.4 us.

`1e8e197` gave 49.72, 49.69 and 49.74 Hz, and 82.6, 89.3 and 91.0 us, against 49.78, 49.83 and 49.78 Hz, and 81.5, 81.9 and 88.2 us.

The last product code of this work gave 49.82, 49.79 and 49.85 Hz, and 92.1, 84.6 and 88.1 us, against 49.81, 49.79 and 49.72 Hz, and 85.7, 81.1 and 74.4 us.

So the rate holds, for 2 to 9% more CPU at the median. Standbys, a change's gap, separate machines and the bytes written were not timed. Each bug's account has its own cost.
