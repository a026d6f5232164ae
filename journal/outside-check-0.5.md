# Checking 0.5.0's promises from outside

## Problem

Since [the check of 0.4.0](outside-check-0.4.md), the product has gained two channels, counted trains, commands that expire, links, named operators, rolling upgrades and regions that change at their own ticks.
No fault test of 640 real controllers had followed the last changes to takeovers. So a model that wrote none of the product listed the promises from the brief and the manual, and checked them with a recorder and an
oracle in Python. Those share no code with the product, and are not part of the project.

## Method

Each host has a network namespace, and clocks whose zero changes at each boot. In most trials it also has an ext4 image that loses unsynced writes at a power cut. All hosts shared one virtual machine of 32 cores,
**whose load was 60 to 800, largely from other work**. So this check judges values, answers and recovery, and no target for speed. `--max-age-ms` was 1,000 in all trials but one.

Each controller of the model hashes its inputs, its own past and its neighbours' hashes, so one stale or lost row shows for ever after. Each change alters a constant of that hash. No value is `set` twice, and each scan carries its own time and host.
The load is a driver on each host, senders of `set` and of pulses by command and by HTTP, three kinds of `watch`, `/v1/values`, `status`, `export`, `replay`, `verify` and `backup`. A few inputs get most commands.
A trial ends by reading the stopped hosts' disks, and a small trial also restores the railway on other hosts.

| Faults of | Kinds, alone and in storms of up to seven |
|---|---|
| nodes | kills and pauses of controllers, standbys, recorders, media, feeders, drivers and supervisors; both instances of a controller paused |
| hosts | power cuts and freezes of one, several or all; cuts one way or both, of UDP, TCP or both; 5 to 50% loss; hosts hidden from clients |
| disks | empty, old, full, hung, or failing every write |
| memory | single bits in the data and code of one host's nodes, for six seconds at a time |
| operations | `switch`, `restart`, `replace`, `revoke` and `upgrade`; changes that move controllers, add or retire a host, are interrupted, or meet a fault at a chosen step |

| Promise | Check |
|---|---|
| Equal; committed first; stall, never guess | Every value that a client or a driver got equals the oracle's on the exported inputs, and needs no input that the stopped disks lack. |
| In order; durable; counted | No gap or repeat, also across a cursor or an event id. No input differs between two exports. No count falls. The stopped disks have all that was shown, and a backup all that was counted before it. |
| Sets | A confirmed command is latched once, at its tick, a refused command never, and a command in doubt at most once. A pulse lasts one tick. A later command to a controller gets a later tick, also after a hang-up. |
| Aged; fresh; paced | No age or `until_ms` makes a reading younger than its scan, to within 60 and 40 ms, also over a link. No reading is latched for over ten ticks. Ticks never run 280 ms ahead of the scans' times. |
| Read | Between two rests, a track has as many pulses as trains, unless a driver's watch may have been broken. A flag is false exactly at substitutes. A tick's readings are of one scan. |
| Changed; carried | In each region the constant changes at one tick, with the hash carried. `change` and `events` give the least of those ticks. No change is made in only some regions. |
| Linked | A valid value is a saved value of the output, never older than the last, and of the same tick as the second link's. Any other value is the safe value. No train is lost. |
| Take over; resume | Every stream moves during a single fault. Within 60 s of the last fault's end, or 45 s at 640 controllers, every stream moves and every recorder serves. No sound process panics. |
| Run on; named | While a pair is paused, `status` names it, and unlinked regions move. |
| Upgraded | With no fault, `upgrade` exits 0, every host has the new version, and no lamp falls. |
| Refused | No command beyond a bundle's rights, or sent after `revoke` has exited 0, is latched. A bundle that was refused has a `denied` event. |

We altered a sound record in 18 ways, and the judge found all 18. [`check-trains`](checking-trains.md) and `check-areas` ran beside it. Those two are the project's own scripts, with oracles of their own.

## Results

|  | Four earlier builds | The release build |
|---|---|---|
| Trials; those with 640 controllers and standbys | 28; 4 | 14; 2 |
| Faults and operations | 1,066 | 406 |
| Values compared; those that drivers got | 125,969,219; 10,013,341 | 56,247,019; 5,169,624 |
| Commands confirmed; refused; in doubt | 64,799; 17,834; 2,267 | 30,698; 9,660; 1,124 |
| Commands beyond their rights; after `revoke` | 16,888; 301 | 8,833; 439 |
| Trains | 21,725 | 12,081 |
| Ticks of links; trains over links | 733,312; 3,030 | 360,434; 1,618 |
| Changes tried; made; at several ticks; round a dead pair | 93; 81; 25; 0 | 31; 20; 11; 2 |
| Upgrades tried; finished | 20; 9 | 7; 3 |

The release build is of `1ede1de9`, and one of its trials also had the fix for dead pairs. No client or driver got a wrong value, nothing saved was lost, and no command was latched twice, against its answer or beyond its rights.
On that build every trial recovered from every fault, `check-trains` found no violation in 24,417 trains, and `check-areas` none in 70,899 values.

**But only 5 of its 14 trials passed whole.** They ran beside the test suite, at a load of 270 to 800, and we did not run them again.

| Failed check | Count | What is known |
|---|---|---|
| Two trains showed as one | 7, at 640 controllers during a change | The two that we read lie in a stall of 5 s. A break in the watch would allow that. |
| A safe value was latched with no train | 345, in five trials | The case that we traced follows 540 ms with no reading. A break would allow that too. |
| Lamps fell in an upgrade with no fault, and it halted | 2 of 3 such upgrades, one at 640 controllers | The load was over 450, and streams had gaps of 3 and 19 s. An earlier build's upgrade at 640 finished. |
| The alarm `unchecked` | two trials | In the trial that we read, the reference had not finished a check for 89 s. |
| The record has no end | two trials | A flip in a node's arguments crashed our own recorder. |

The record has when each scan was written into the driver's pipe, and not when the driver read it. So it cannot show whether starved drivers really had those breaks, and **the first two rows are undecided**. `check-trains` does record that.
Each other upgrade that did not finish had met a fault, and named it.

A *note* is something that the manual allows, or that the record cannot decide.

| Notes | Four earlier builds | The release build |
|---|---|---|
| A reader exited 1 during a fault | 47 | 23 |
| A lamp fell with no fault but the load | 1,011 | 339 |
| A link did so | 177 | 0 |
| A command failed with no fault but the load | 5 | 2 |
| Bad memory refused a command | 13 | 14 |
| `status` took over 2 s | 26 | 4 |
| Recovery took over 12 s | 1 | 2 |
| A link's value shared its tick with a much later scan | 451 | 0 |
| A reader asked for a tick that `--keep` had dropped | 4 | 5 |
| A substitute during the first start | 0 | 7 |
| A value was not judged, since its trial was cut short | 1,026,976 | 8,291 |
| A driver refused to start in another time namespace | 0 | 1 |

## Findings

| What happened | Outcome |
|---|---|
| **A `change` could not go round a dead pair** in a deployment with several zones, in any of our first nine runs. The cross-checker got no last volume from the recorders, so each attempt ended with "it took too long". | Fixed in `4ca5fc2e`: hosts could not ask another zone for that volume. Our case then held. |
| **A bundle that was issued after a change did not work.** It lacked `earlier.bin`. | Fixed, with a test. |
| A revoked bundle that missed a change was told that the plan had changed, and not that it was revoked. | Fixed. |
| On starved hosts, 640 controllers had 50 to 140 takeovers a second, and ran at 3 to 7 Hz after a power cut. Two trials failed the limit for recovery. The third gave each host a scheduling session of its own, as the guides do, and held. | Time-outs now grow after needless takeovers. We could not tell from outside whether the takeovers had fed themselves. |
| `check-trains` found two trains merged and one repeated, of 23,480. Both drivers had gaps of 70 to 180 ms between scans, where the guide asks for 50. | The guide's limits were too narrow, and are corrected. The product is unchanged. |
| With bad memory on its host, an allowed command is sometimes refused with 403 and a false cause. | Open. No such command was latched. |

## Bit flips

The aim is 100,000 flips in the data and code of all roles. [Earlier entries](two-channels.md#flips) reach that only over several commits, and for 42,400 flips with a looser oracle. These flips met the whole oracle above.
A process got up to 30 at a time, and most data flips went to words that were in use. A flip counts if its process still lived, so some were never read. After each six seconds the streams had to move, while the damaged nodes that had not ended ran on.

| Flips in data; in code | Four earlier builds | The release build |
|---|---|---|
| Leaders | 15,527; 2,280 | 10,141; 1,535 |
| Standbys | 56,535; 9,052 | 25,400; 4,210 |
| Recorders | 25,113; 3,839 | 12,534; 2,403 |
| Media | 26,919; 4,731 | 15,327; 2,576 |
| Feeders | 36,557; 6,128 | 19,210; 3,126 |
| Linkers | 9,714; 1,718 | 3,660; 636 |
| All | 198,113 | 100,758 |

No flip gave a wrong value or a lasting stall.

The other conditions have their evidence elsewhere: [`chaos`](../docs/internals/faults.md) and [the simulator](../docs/internals/testing.md) inject flips and a bad processor, [a faulty leader's gap](two-channels-tested.md) is a dead leader's,
and [the cost](cost-of-two-channels.md) misses its aim.

## Wrong guesses

Each of these first showed as a broken promise, and was the judge's own error. No second reader has checked these corrections.

- A link seemed to lose a train twice. One train was latched two ticks late, and the other a few ticks before the second link showed its tick. The judge now looks 25 ticks to either side.
- 438,320 values seemed wrong after a change. The model's free counters were regions of their own, and had rightly changed at other ticks. With the ticks that `change` had printed, the whole last export was equal.
- With `--keep 3s`, inputs were dropped before the recorder had read them, so two trials could be judged only in part. Later trials keep 12 s, and read more often.
- A link's value seemed seconds old beside the same tick's scan. It had been latched before a stall, and the scan after it. The judge now takes a scan from 32 ticks earlier, and checks ages at the lamps.
- Substitutes at a move seemed invented. Our drivers name a moved input only after the move, for which the guide promises a break. Substitutes during a starved first start are now a note.

The judge also excused too much once: it let any change fail during a fault, and so passed the dead pair twice. We saw that only because the count of such changes was zero.

## Not covered

- Every target for speed, lamps that fall at the default age limit, and real networks.
- Modbus, the Rust driver, properties, `repair`, `prune`, salvage, TLS consoles, and migration rows other than `keep`.
- Clocks that stand still, memory that is put back, several old disks at once, a bad processor, and flips in drivers, supervisors or shared cells.
- The 100 ms after a command's time-out. Only the order of commands was judged, since no outside clock dates a latch that closely.
- The exact lead of "Run on", the 1 s of "Contained", the alarms of "Set aside", the outages of "Recorded", and "Never block".
- An upgrade between different programs, or from an earlier release. The second binary was the first with one more byte.
