# Checking 0.6.0 from outside

All of this ran on release builds, on one virtual machine of 32 cores. The verdicts are model-labelled. The first section is of the final product code. The others are of `259f6a52`, before the last fixes to lamps, backlogs, backups and stops.

## After the last fix

A model that wrote none of the product made a new recorded load, with two checkers. Its files were in memory. It judges no Modbus lamps.

| | 640 controllers on 8 hosts | 6 to 12 controllers |
|---|---|---|
| Runs | 2 | 4 |
| Faults and operations | 74 | 218 |
| Values shown to clients | 39,216,956 | 5,517,888 |
| Distinct values, all equal to the model's | 4,825,714 | 353,439 |
| Commands | 4,360 | 10,405 |
| Trains | 7,986 | 335 |
| Runs with no complaint | 1 | 4 |

The one complaint was a rate of 32 Hz with no fault. The checker had counted up to a time 5 s after its own export of the saved times, which show 50 Hz up to their end.

Of the 126 scripts of table K, 125 held, and K140 can no longer set its case up. The older tables, the earlier releases' data and the packages were not checked again.

Trials of these fixes found three regressions. [A blink at a gateway's death](bugs/s-awaited-lamp-outlasts-the-limit.md) and [a refused backup](bugs/t-held-up-backup-has-a-backlog.md) are mended, and only their own scripts have tried those mends.
The third is the price of [losing no train](bugs/s-paused-new-driver-repeats-trains.md): a paused new driver's trains from before a change can be repeated, which gave six pulses for three trains.
[The refusal of a second gateway](../docs/reference/modbus.md) had a second reading, but no trial from outside.

## A recorded load

A model that wrote none of the product recorded what clients and drivers sent and got while nodes, hosts, networks and disks failed, and judged that with its own arithmetic. The method is [that of 0.5.0](outside-check-0.5.md#method).
The large runs had 16 cores of their own, and standbys. They had no links, upgrade, bad memory or restore, which the small runs had.

| | 640 controllers | 6 to 10 controllers |
|---|---|---|
| Runs | 3 | 10, of 9 seeds |
| Faults | 181 | 726 |
| Values compared | 18,595,724 | 24,038,017 |
| Commands confirmed | 13,189 | 39,961 |
| Trains | 8,400 | 2,990 |
| Runs with no complaint | 3 | 6 |

No value was wrong, and no value or command was lost. Three complaints were [a slow `status`](bugs/s-status-outlasts-its-second.md). In the fourth, six streams ran at 35 Hz for 2 s while a large run started on the same disk, and we have not proved that cause.
Seven safe values had no train. Those that we traced came while the leader could not hear a watching driver. A large run on an earlier build and 12 cores [lost listed events](bugs/s-failed-disk-loses-events.md).

This check judges nothing of Modbus, areas, the language, sizes or speed, and little of access, pruning and the checks before a change.
Separate trials of the last fixes found [a Green that outlasts the limit](bugs/s-awaited-lamp-outlasts-the-limit.md), [lost trains](bugs/s-paused-new-driver-repeats-trains.md) and [a needless halt](bugs/s-restart-forgets-a-lost-driver.md). Their files say what has been fixed since.

## The scripts of earlier bugs

Each of the 301 cases ran once, ten at a time on eight cores, but for the three largest. [The upgrade steps](replaced-tests/outside-scripts.md) are a map's times and a confirmed draft.

| Table | Cases | Held unchanged | Held with the upgrade steps | Broken | Not set up |
|---|---|---|---|---|---|
| K | 126 | 125 | 0 | 0 | 1 |
| H | 43 | 37 | 5 | 0 | 1 |
| W | 44 | 22 | 16 | 0 | 6 |
| M | 11 | 10 | 0 | 0 | 1 |
| D | 29 | 15 | 13 | 1 | 0 |
| A | 31 | 27 | 3 | 0 | 1 |
| N | 17 | 17 | 0 | 0 | 0 |

| Case that did not hold | Why |
|---|---|
| D3 `two_disks_from_before_a_change` | It cannot be told from a real loss, so the zone stops. |
| K140, H13, W1, both of W4, and M2 | The product now refuses a step of the set-up. |
| W7 `train_lost_in_move` | It waits for a pause that `change` no longer makes. |
| W7 `moved_controller_misses_trains` and its `--standby` | Its trains pass within 12 s, and its change now takes 14 s to bring the regions together. |
| A4 `large_checkpoint_stops_checker` | Its `set` missed its lease, on eight cores that other trials shared. It then held on 16 idle cores. |

## Data of earlier releases

The real binaries of `4187ddea`, `18f93c1f`, `09e9a1b` and `9df4a58` wrote runs, deployments, backups, cursors and issued bundles, in 25 cases. On four cores that other trials and a build shared, 19 opened whole and went on.
In five the trial lost the connection to its own Modbus server, and in one `4187ddea` itself did not start in time. All six held on eight other cores.

## Installing

The tarball and the Debian package each unpack to a binary that runs, and `demo` passes without root. `cargo test --workspace` ran without root in a fresh clone of an earlier build, at a load of 100 to 190. It passed 2,640 tests and failed three.
One failure was [a bug](bugs/s-switch-takes-silence-for-soundness.md), one a test's map that declared answers of 1 ms, and one a test that a fix had outdated. Those three now pass without root, but the whole command was not run that way again.
