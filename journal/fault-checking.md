# Checking the promises from outside

## The problem

The simulator and the log's model check share their authors' picture of the system, and neither runs
the supervisor, the clients, the store or the kernel. `verify` compares the end state with the
reference, so it cannot see a value that was shown and later replaced, a count that fell, or a `set`
that was lost: the committed inputs are its truth. The promises were therefore listed again from the
docs, and checked against a record of what clients sent and saw.

## Choices

| Question | Chosen | Why |
|---|---|---|
| Check while running, or afterwards? | Afterwards, from files | The oracle needs the final inputs. A record can be checked again, and doctored to test the checkers. |
| Where do 100 million values go? | Tiles of 1,024 ticks in a temporary file | Queues in memory grow with the skew between regions, and hashes of ranges cannot name the wrong tick. Neither was built. |
| Who depends on a dead controller? | Shortest paths by delays on the flattened model | `plan --down` gives the same, but from the plan that is under test. |
| Faults alone or together? | Both | A gap means something only for one fault. Storms of 30 fit 2,044 faults into 4 minutes. |
| A full disk without privileges? | A limit on file size, set on the live process | It also tears a write. It gives EFBIG, so ENOSPC itself stays untested. |

## What the checks found

No run showed a wrong, lost or repeated value, a lost `set` or a deadlock. They found eight other faults.
All times are from a loaded machine.

**Ride-through was dead after a cold start.** Streams that needed nothing of a held controller stopped
3 ticks past it, where `plan --down` said 67. The first guess was the warm-up, as the outage came just
after a restart; an outage of 10 s refuted that. An acknowledgement not yet heard had `due` = 0. Round a
cycle `due` is a minimum over itself plus windows, so that 0 circulated and counted up a few ticks a
lap, as a distance-vector route does. The older the run, the longer it lasted. A restored buffer now
guesses its own head. On three seeds the lead went from 3 to 67. The simulator's power cuts had missed
it, since it asked only that streams move.

**It was still dead with shadows.** The next run at 640 failed the same check. Three guesses followed, each
tried in the simulator (`junctions`, 640, an outage 3 s after two cold starts; 67 or so is right):

| Change | Median lead, in ticks |
|---|---|
| none | 5 |
| a replaying reader counts as where it was, and an unheard `due` is guessed very high | 6 |
| that reader rule, and no `due` passed on during a cold start's warm-up | 24, and 5 two seconds later |
| each buffer's own `due` starts unbounded, and nothing else | 70 |

A trace showed `due` 200 ticks low, which is 100 triggers of counting from 0: shadows put whole cycles on one
controller, where the same loop ran on the initial value. So it followed any restart of such a controller, and
also granted leads when nothing had stalled. Only the last change was kept. With it, an outage 0.6 s after a
cold start still gets a lead of about 54.

**A replay took three ticks a trigger.** Killing the busiest junction left gaps of 506 and 702 ms, and 280
to 480 ms in the simulator, so load was not the cause. A trace of buffer heads showed mirrors filled once a
trigger, to their small capacity. Refilling within a trigger, which was found and made separately at the
same time, gives 123 to 216 ms in the simulator.

**A restart forgot its lead.** Eight kills in a row gave gaps of 321, 460, 821, 1,038, 1,314, 1,235, 1,245
and 1,829 ms, the worst on a victim's own `occupied` stream. A sensor that is ahead from the last stall came
back with no allowance, and waited until its readers had made up the lead, up to 64 ticks. A simulator test
showed the same. The lead now carries over a start.

**`saved` could fall.** A recorder that is cut off goes on vouching for its old count. With the other two
paused, `status` showed 151 after 174, and `export` would end there too. Two storms of 2,000 mixed faults at
640 controllers missed it; reading the docs suggested it, the `lone-recorder` fault showed it at once, and
so did 900 faults aimed at one zone (351 after 352). A count now needs two recorders. An exact answer would
need readers to write back, as in a quorum register; a window of a few milliseconds remains, the docs state
it, and the check does not excuse it.

**"Was not set" could be false.** When two boots of a feeder hide a request's fate, it answers 409, and the
client took every 4xx as a refusal. This came from reading the change that added the 409. Local faults cannot
cause it, since a port's lock keeps out a second boot.

**Log lines could be torn.** A recorder on a full disk wrote `error: ` apart from its message, and the
supervisor's next line followed it. The check took that for a crash. An error is now one write.

**Two timed kills were too few.** A second, independent pass on `3912458` kept every promise, but with ten kills
of each kind, `junctions` without shadows missed the 300 ms target: 348 ms, and 413 ms for the busiest. The
same seed was then run with two [snapshot intervals](snapshots.md), side by side, with 40 kills each:

| Triggers between snapshots | Gaps over 300 ms | Worst, ms | Rate before the kills, Hz |
|---|---|---|---|
| 50 | 5 | 403 | 45.8 |
| 20 | 0 | 191 | 45.6 |

So the age of the snapshot still counts on real processes, though the simulator's one kill had shown no
such effect. Which step of the replay takes the time was not traced. One pair of runs each showed no cost
of 20: `clique` without shadows ran at 40.4 and 40.3 Hz, `junctions` at 48.2 and 47.9, with CPU within 1%.
The default became 20.

## A second list of the promises

The promises were listed once more, and six had no check: the rate after faults, a stream's pace, a dead
feeder, the tether, files that change under a recorder, and disks put back together.

| Question | Chosen | Why |
|---|---|---|
| How is a tether seen from outside? | Pause a controller that the home reads, hold the home down, and resume the first | In a plain outage the home's sensors stop with it, and their limit hides the tether's. In a stall they ride 64 ticks ahead, and the home's saved counts equal what it has made. Dependants then got exactly 2 of 2 ticks further on `mesh`, 3 of 3 on `ring`, and 0 without shadows. The first is paused and not killed, since its replay would need the dead home. |
| When is a stream too fast? | Only counted from a moment before which a tick cannot have been made | `watch` sees values late and in bursts, so its times alone would blame a slow disk. The end of an outage is such a moment, and is when a stream has most to catch up. |
| Judge the rate? | Only with `--judge-speed` | It depends on the machine. The record is the same, so it can be judged afterwards. |
| Reaction without queued `set`s? | As a second figure | A quarter of the setters aim at two inputs, and their queue makes the tail: on `junctions` at 640, p99 was 108 ms for all, 50 ms for those sent alone and 153 ms for the rest. But leaving them out also drops the `set`s of any slow spell. |

The new checks found three faults.

**The rate after faults broke the 80% promise.** A lead drained at 84% of a producer's usual rate, and the
promise is 80% of the bound. `clique` at 96 without shadows ran at 40.5 Hz before a storm and at 35.5 Hz for
the 10 s after it. The simulator's test of the drain used only models that run at 50 Hz. The drain now
[stops short of the promise](ride-through.md); `junctions` at 640 without shadows went from 40.3 to 41.9 Hz.

**Old disks were served for a moment.** In 1 of 48 rollbacks, a zone's disks were swapped within about 100 ms.
The recorders started before any controller had shown its floor, and `saved` fell from 366 to 334 for 0.3 s
until they refused. No value was wrong. A controller now shows its floor with its entries.

**A rollback could lose a confirmed `set`.** In 1 of 180, only the two disks that were put back had the last
commit, and the controllers that knew of it were killed. The zone now refuses that too. After both fixes, 480
rollbacks broke nothing: 231 were refused, and 249 repaired.

## A third list, and real machines

The promises were listed from the docs again, for version 0.2.0. Five had no check from outside: a store with files of two
times, a damaged store, a paused supervisor, deleted ports, and `watch`'s reports of a stall.

| Question | Chosen | Why |
|---|---|---|
| How do new kinds of fault join the storms? | Only when `--only` names them; they always come alone | The last new kinds changed every seed's faults. A seed that once broke a promise has to keep its storms, or its passing shows nothing. |
| Is the reference oracle enough? | A second evaluator, written once for this check and not kept | `chaos` and `verify` share the front end and the interpreter, which had just been rewritten for speed. The second had its own parser, for the part of Lustre that the railways use, and read only the record. It agreed on every run below, and reported 578,132 wrong values when one recorded input was changed. |
| When have streams moved after a heal? | At the first new value of every stream, and at the tenth | After a power cut, the first may have been saved before it. The tenth came 0.1 to 0.35 s after the first. |
| Whole zones put back with their witnesses | A script on nine loopback hosts, not kept | Counts do fall then, so `chaos` would have to excuse its own checks. The script put the true disks back after each refusal and checked the whole history. |

No run had a wrong, lost or repeated value, or a lost `set`. They found five other faults.

**`watch` was silent after a crash.** Two of eight runs at `b474b56` had 2.2 and 2.4 s with no value and no report of a stall, so a
lamp would have kept its green. The first guess was a mistake in the new check, which might have mistimed a `watch`
that had just begun. The record showed one process throughout: its run had been killed, and it was opening the
disks on the thread that looks for stalls. `51ac003` gives that a thread of its own, and both seeds then passed unchanged. Since a
seed does not fix the timing, it was also tried directly: after SIGKILL of a run, with `--stall-ms 300`, the old `watch`
reported nothing in three of three tries, and the new one reported after 0.26 s in all three.

**One deleted port stalled the railway for good.** The supervisor looked only for its own marker file, so a restarted controller
made a new port that its medium never mapped. The new fault found this at its first try.

**An index overwritten during a checkpoint went unnoticed.** The docs stated this window, and the check demanded notice all the
same. It was left strict. One storm of disk faults hit the window at its 80th change under a live recorder, and a replay of
that seed made redb panic instead. The store now [checks round each write](files-under-a-recorder.md), and the seed passes.

**The first roll call took 13.1 s** to restart `line` at 640, against a target of 3 s. It was replaced, and the same seed then took 1.3 s.
Under it, 2 of 4 series of restores also did not resume when the true disks came back, a third stood still for a cause
that was not found, and in an earlier series one stall was named `undelivered`. Those series included backups under a second old.
With the replacement, only backups of 80 ticks or more were tried: all 100 were refused, and resumed on their true disks.

**Streams run on less far than they did.** This one is stated in the promises, and not mended. `runs-on` asks only for some gain, so the creep
of 2 Hz passes it, and only the printed figure showed the change. In a 6 s outage of `mesh` at 64, a second after a cold start, linked
streams got 13 ticks further, where `d059d9e` got 68. After a calm both get 68. The same shortfall blunts the check of
the tether, which needs sensors that are ahead.

On 16 real machines, four runs with power cuts, partitions, slow disks and stepped clocks found nothing. One wiped host and one
replaced host in each of the last three is little evidence beside the thousands of faults on one machine.

## The checker's own mistakes

- It ran the reference only as far as the last export went. A doctored, shortened export was then blamed on
  wrong values as well as on lost ones. It now runs to the end of the inputs.
- It overwrote a store file by file while its recorder ran. The recorder noticed, restarted and moved the store
  aside in mid-copy. It is now paused for such a change.
- It took one `status` with three serving recorders for a repaired zone, and threw the true disks away. It now
  waits until the streams have passed what was shown before.
- The check on streams that run on still assumes that an outage outlasts the warm-up.

## Runs

| Model | Faults | Nodes hit | Values against the reference | `set`s accepted, unconfirmed | Broken |
|---|---|---|---|---|---|
| `junctions` 640, shadows, before any fix | 2,044 | 18,204 | 37,697,757 | 22,785, 776 | `runs-on` |
| `regions` 640, no shadows, random inputs, after the first fix | 2,022 | 20,368 | 102,285,619 | | none |
| `junctions` 640, shadows, before the last two fixes | 946 | 8,386 | 26,029,690 | 16,807, 373 | `runs-on` |
| the same, before the last | 946 | 8,386 | 35,753,492 | 22,315, 366 | `no-crash` |
| the same, after all | 946 | 8,386 | 37,660,959 | 24,044, 374 | none |
| `ring`, `reconvergent`, `clique` and `routes` 48, shadows, before the last two fixes | 300 each | | | 15,146, 460 | none |

With one of 100 controllers held down for 10 minutes, all nodes together had 219 MiB at 5 minutes and
221 MiB at 10. Full queues refused 39,694 `set`s meanwhile, and none of those was latched. `chaos` itself
had 19 MiB throughout, and 41 MiB for its check. At 640 controllers it had 34 MiB for 6 minutes,
and 146 MiB to check 3,545 ticks.
