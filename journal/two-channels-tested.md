# Testing two channels from outside

A model that had not written [two channels](two-channels.md) tried to break them. All figures are from a 32-core virtual machine whose load was 150 to 360 from other work.

## What held

Each deployment had 4 controllers with standbys on 3 hosts, and drivers. The oracle was a Python copy of the model. Flips went only to words that were not zero, and over half of them to the lowest byte.

| Flips in | Flips | Restarts | Wrong values, false inputs or lasting stalls |
|---|---|---|---|
| A leader's stack | 3,450 | 165 | 0 |
| A leader's ports in shared memory | 3,360 | 172 | 0 |
| A controller's heap, just after it was killed and started again | 3,128 | 378, with the kills | 0 |
| The heaps of the next plan's controllers, during 16 changes | 327 | not counted | 0 |
| All ports of a medium | 4,120 | 161 | 0 |
| A medium's stack | 2,036 | 19 | 0 |

A binary that was replaced or deleted on disk, and a host that was paused for 8 s and thawed one process at a time, raised no false alarm. A faulty host led exactly while the other
instance was cut off or had no driver, and three faulty hosts ran at the full rate. Each of those was tried once.

## The supervisor was a single channel

We had believed that a supervisor could do harm only *while* it wrote its nodes' files. In fact it wrote them again, from a plan that it had read at its start, whenever a port or the
catalogue was lost. A logout or one bad bit in a port brings that about. We flipped a constant and a safe value in a running supervisor, and deleted one file in shared memory.
The drivers' catalogue then had a wrong safe value under a valid checksum, and the zone refused to start, so that `export` failed too.

| Option | Verdict |
|---|---|
| Each channel reads the host's share from the disk | Argued: every controller would decode all the others' programs, and drivers would still be exposed. |
| The supervisor reads the disk again for each writing | Argued: that falls in the gap at a change, and the bundle may have been replaced since the start. |
| Hashes from a second read at the start, and every deciding file worked out twice | Chosen. At a change, only the opening is checked in the gap. The added time was not measured. |

## A faulty leader cost more than a dead one

The wait of 300 ms after a fault applied only if the supervisor had a node with the standby's name. That holds in `run` and for a standby, but not for a home instance on its own host. The simulator has its own
supervisor, and so did not show this. A leader with a lasting fault took its log back seven times, until its back-off was long enough for an election.

| Longest gap in the leader's stream, in ms, six runs each | Dead leader | Faulty leader |
|---|---|---|
| Before | 60, 75, 92, 95, 111, 230 | 95, 95, 870, 895, 916, 983 |
| After | 55, 55, 65, 70, 75, 169 | 65, 75, 75, 77, 80. In one run the standby led from the start. |

Bad code can crash an instance again and again in the same way, so a second crash in a row now waits as long. The price is 300 ms more if the other instance is down too.

## Prices

Each controller of one run had a chain of 6,000 operations of one kind. The table gives its processor time less that of an empty controller, in ns an operation, for three spans of 5 s in a release build.

| Chain of | `18f93c1f` | Two channels | The planner's price |
|---|---|---|---|
| `xor` | 2.9, 3.4, 3.8 | 6.5, 5.5, 10.4 | 4 |
| Integer `+` | 1.3, 1.4, 1.4 | 5.3, 8.0, 8.6 | 4 |
| `mod` | 3.4, 3.5, 3.5 | 9.6, 11.3, 12.1 | 4 |
| Real `+` | 7.4, 8.9, 3.9 | 57, 58, 57 | 60 |
| Real `*` | 7.3, 6.9, 8.9 | 52, 56, 61 | 60 |
| Real `/` | 4.0, 4.8, 7.9 | 271, 242, 262 | 260 |
| Real `<` and an `if` | 16, 11, 13 | 46, 43, 44 | 40 |
| `floor` and `real` | 27, 27, 32 | 54, 45, 58 | 72 |
| The empty controller, in us a tick | 58, 58, 58 | 85, 93, 104 | 60 |

The earlier figure of 65 ns for any real hid that a division costs four times as much. The planner's other prices came from an idle machine, so we scaled them and did not replace them:
all that a channel does is doubled, and a trigger goes from 35 to 60 us, by the measured factor of 1.7. They still need checking on an idle machine.

## No cheap gain in a trigger

The machine has no counters for cycles or instructions. We replaced single functions of a release binary by a `return`, and ran the binaries side by side, each with 20 controllers of `line`.
There were three starts, in different orders, with three spans of 6 s each.

| Binary | Mean us a controller-tick | Range |
|---|---|---|
| Unchanged | 96.7 | 90 to 103 |
| An identical copy of that | 96.9 | 90 to 110 |
| No hashing of code | 96.1 | 90 to 106 |
| No hashing of the program | 97.9 | 88 to 104 |
| No prefetching by the channels | 101.3 | 89 to 112 |
| `18f93c1f`, in one start | 60.6 | 59 to 62 |

We had guessed that a faster hash would be the cheap gain, since the profile gives it 4.6%. But removing it altogether gains nothing that this method can see, so we changed nothing.
An *empty* controller pays most of the added time. A trigger's samples fall on 184 pages of code, so the likely cost is cold code and its page walks.
Placing the hot functions next to each other might halve those pages. That needs a profile-guided build, and was not tried.
