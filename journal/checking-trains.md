# Checking trains from outside

The model check and the simulator share their rules with the product. `scripts/check-trains` shares nothing with it, and judges real processes by the words of
[the guide](../docs/guides/field.md). Run it again after any change to how trains are counted. It needs root, and `strace` for the slow disks.

```sh
scripts/check-trains trial --seconds 200 --seed 1     # about 24,000 trains
scripts/check-trains trial --forge                    # judges that record again, and tests the judge
scripts/check-trains late --delay-ms 8                # datagrams come late, and a tenth come again
```

## The trial

Five hosts each have their own network, clock, shared memory and a disk that loses unsynced writes. Three controllers with standbys read 40 tracks each: booleans, integers and
fields of records. Trains last 50 to 700 ms, and the hosts' sensors lie up to 40 ms apart. A fault strikes one host, both hosts of a controller, or all five: kills, stops, pauses,
power cuts, cuts in either direction, loss, frozen and slow disks, switches, and silent, paused or killed drivers. Moves are plain, interrupted, or struck by a fault.

One input of each controller is a stamp that names its scan, which dates every tick. Each train has a window of ticks, from its arrival to the second clear tick in a row after it has left.
Every watched train needs a pulse of its own, and every pulse needs a train or an allowed break of its own. Allowed breaks follow from the drivers' scans and the faults alone.

## Results

The machine has 32 cores, and its load was 95 to 250 throughout. That helped: drivers missed some 50 ms trains between two scans, and the worst bug needed such a miss.

| Binary | Trials | Faults, with moves | Trains watched | Violations |
|---|---|---|---|---|
| The release, `18f93c1f` | 1 | 61, 7 | 23,936 | 1,070 missed or merged, 21 repeated or invented |
| Counted trains, with plain moves only | 3 | 99, 13 | 35,916 | 0 |
| The same, with more silences and disturbed moves | 4 | 213, 72 | about 108,000 | about 100, of the two bugs below |
| With those two mended | 9 | 208, 73 | 103,692 | 0 |

In the last row, 4,382 more trains passed where a break was allowed, 14 passed between two scans, and 1 looked like the other driver's last. No substitute had a true flag in these trials.
A calm trial of 3,506 trains had no substitute.

- **A move kept the first marks that it could make**, seconds before the switch. If the new driver then missed one train, its tally was one behind, and a later train that both
  drivers saw was lost. If one of two old drivers missed a train, that train was repeated.
- **A leader gave up on a standby whose driver was on probation** after a silence of 160 to 260 ms, which is no lapse. It substituted every input, and dropped the trains that the standby counted meanwhile.

Single scenarios on one machine held for resumes, restores, a directory that was put back, upgrades from two releases, a rename, a new safe value, a reordered enum, a widened
range, and 2,048 inputs. [Two did not](bugs/n-trains-that-are-not-counted.md).

## What the judge cannot see

Of 120 forged records of each kind, it found 113 with a missed train, 111 with a merged one, 110 with a repeated one, and all 120 with a valid substitute. In that trial 8% of the trains passed where a break was
allowed, which fits the share that it did not find. It takes a struck host for unheard until `status` is healthy again, which is somewhat longer than the truth. It demands a break only
for silences of over 500 ms. The network has no delay without `--delay-ms`, and no clock stands still.

Its first version blamed the product wrongly in four ways. It counted a new host's driver as a source before that host had the plan. It expected a train on time that only an absent host or a new host
had seen. It ended a lone driver's break before the leader could have heard that driver. It also did not know the guide's two trains that look like one.

### A second reading of those four corrections

A model that did not write the judge compared each with the design's promise, and tried the doubtful cases on small made-up records. Two are sound. Two were right in kind, but excused more than the promise does, and have since been tightened.

| Correction | Verdict |
|---|---|
| A new host's driver is no source before it has the plan (`is_seen`) | **Too wide.** From the start of `change` to its end, a train is demanded only if an old and a new driver both counted it. The promise also covers a train that only the old driver counted, if that driver was heard before it retired. A record passed that lost such a train in a stall, 9 s before the end of the move. Without the move, the same record failed. |
| A train that only an absent or new host saw may be late (`heard_by`) | **Sound.** The promise has no deadline, and the train still needs a pulse of its own. |
| A lone driver's break lasts until the leader can hear that driver | **Sound.** A source is marked only once it is heard, and each lapse still allows only one pulse. The end is late by the time that `status` takes to become healthy, as said above. |
| Two trains look like one (`looks_like_last`) | **Right for two trains, too wide for three.** If drivers A, B and A each count one with no rest between, A's tally demands two pulses. The judge excuses both later trains, and a record with one pulse passed. |

The results stand, but for at most 14 trains. The first gap files its trains under "between two scans", where the last row has 14. The second needs two trains in a row that look like the other driver's last, and that row has one in all.
The first gap still matters, since it lies beside the bug that was found in moves.

`allowed_breaks` has the same cause of slack. A new host's lapse allows a break from the start of `change`, although the old driver still vouches. A record passed with a pulse that was invented 7 s before the end of the move.
That slack remains.

The judge now asks only the old drivers until 500 ms before the last tick whose stamp is of a retiring host. It cannot do so if the leader's host stays in the plan, or if the move's fault struck an old host.
It also lets no pulse stand for three trains. Both made-up records with a lost train now fail. A real record of 14,913 watched trains and 17 moves has the same counts as before, and no violation.

### Drivers that scan too seldom

A later trial at a load of 200 had 3 violations in 23,480 watched trains. In each, both drivers had gaps of 70 to 180 ms between scans, where the guide asks for 50 ms.

| Violations | What the scans show | Verdict |
|---|---|---|
| 2 trains missed | Each driver had slept through one short train that the other saw, and no alignment lay between. | A stated limit. The guide gave its window as 100 ms, but that time counts in scans that the leader has heard, so the guide was corrected. |
| 1 train repeated | The standby's driver missed the gap before a train. While the leader's driver was silent, an alignment found the standby's reading safe and owed a train. The leader's driver then counted that train too. | The design lets a train on which sensors disagree show again, and the guide now says so. |

An alignment could force one safe tick without owing a train, which would end that repeat. But a train that only a new driver sees in a stall would then merge with the next, which is the worse error. The judge is unchanged, so it still reports all three.

### With late datagrams

Three later trials each had 4 cores of a machine whose load was 80 to 130. None has been made on quiet cores since.

| Network | Faults, with moves | Trains watched | Violations |
|---|---|---|---|
| no delay | 53, 9 | 24,529 | 0 |
| `--delay-ms 8` | 51, 7 | 23,211 | 1, [a repeat in a move](bugs/q-move-repeats-a-train-beside-a-slow-driver.md) |
| the same, with that mended | 50, 9 | 20,056 | 0 |

### After the fix of the repeats

Each trial had 4 cores, on a machine whose load was 30 to 130.

| Trial | Faults, with moves | Trains watched | Violations |
|---|---|---|---|
| 120 s, seed 1, with nothing else on its cores | 39, 8 | 15,000 | 0 |
| 120 s, seed 2, with twelve busy loops on them | 21, 3 | 14,765 | 0 |
| 120 s, seed 3, `--delay-ms 8` | 37, 5 | 14,952 | 0 |
| 60 s, seed 4, `--delay-ms 8` | 19, 2 | 6,785 | 0 |

## Speed, against the release

Optimised builds ran alternately, three times each, before the two bugs were mended.

| | Load | Release | Counted trains |
|---|---|---|---|
| From a train's scan to the safe output, median ms | 155 to 257 | 36, 29, 34 | 31, 49, 34 |
| The same with a standby | | 32, 69, 32 | 36, 57, 31 |
| From the last scan to the safe output | | 228, 233, 224 | 226, 262, 225 |
| The same with a standby | | 373, 384, 365 | 367, 381, 369 |
| `bench-field`, 10,240 inputs, Hz | 180 to 221 | 47.4, 43.5, 48.0 | 21.5, 32.7, 38.5 |
| Its falls to the safe value | | 0, 0, 0 | 12,925, 12,094, 212 |
| Cores that its 640 controllers take, two runs | 122 to 160 | 2.0, 2.0 | 3.1, 3.2 |
| The same with random inputs and no field | | 1.5, 1.7 | 2.7, 2.8 |

The controllers take 1.15 cores more with or without a field, so counting trains is not the cause. The second channel is the likely cause, but was not measured by itself.

## On overloaded cores

Each trial had 4 cores, which it shared with 40 or 60 busy loops and with builds.

| Trial of 90 s | Binary | Trains watched | Violations |
|---|---|---|---|
| seed 1, 10 moves | with the first fix of [the repeat in moves](bugs/s-move-repeats-what-each-old-driver-missed.md) | 11,135 | 0, once [the judge](replaced-tests/judge-of-trains.md) waited for a new host |
| seed 2, all faults | the same | 11,120 | 0 |
| seed 3, moves and paused drivers | the same | 11,238 | 26 repeats |
| seed 3 again | with the second fix | 11,164 | 10 missed and 8 repeated |

The last row's all lie within 2 s of a switch. We traced four inputs. On three, a train that the new leader's driver had slept through was latched once, about a second late, as if its standby was first heard then.
The judge blames that as a miss and a repeat, since a retiring driver had counted the train too. The other inputs were not traced.

On `in2_b8`, four trains gave five pulses. One old and one new driver had slept through a train just before the hold, and the next arrived as the ledger was carried. The bound in `Move::unseen` is one too high while a slow old source is ahead of the new one, which would explain it. A lower bound would lose a train that only the new source has seen, so it stays. `nor_is_it_if_the_slow_source_is_the_first_to_count_the_next_train` is expected to fail.

## The trial that CI runs, on busy cores

`--seconds 45 --seed 4 --delay-ms 8` ran about 50 times, and had violations in 7. All 33 runs of the optimised build passed. The failures were of the debug build, at a time when the cores were busier.

- In six, the drivers had 465 to 3,011 gaps of 50 to 200 ms between scans, where the guide allows none, and each violation lies among such gaps. Six runs of that build with under 15 such gaps passed. We did not trace each violation to its row of the known issues.
- One of those lost a train at a move. Two short trains passed 580 ms apart while the streams were held, and each new driver saw one. The judge demands both, since an old driver saw both.
- In another, only the first scan of a restarted driver showed the train. The judge counts that scan, which the product does not trust.
- In the seventh, the hosts stood still for seconds, and `events` reported over 8 waiting trains on two inputs. The judge blamed two, since it excuses only a window with 8 pulses.

The judge is unchanged.
