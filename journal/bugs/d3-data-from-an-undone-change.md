# D3: data from an undone change stopped the true hosts, and old disks were not repaired

Found by model-run outside testing of 0.4.0. A change was undone by putting every host back. Later one host got its data from after that change.

- It offered its signed succession to all. The true hosts ended their recorders, and hosts without one and client bundles took its plan for good.
- Its recorder's disk alone was refused until somebody moved it.
- Two disks from before a change counted as lost, although the third had everything.
- By reading: it answered 410 to a host that the undone change had retired, which then marked its data as never to run again.

## Cause

A signature shows that a change was decided, and not in which history. And a host that knows of a change must be believed, even alone: the others may be the ones that were put back ([H14](h14-put-back-hosts-and-a-second-begin.md)).

## Fix

The two cases differ in one thing. After an undo the host has started again, and its data from the undone change lacks that start. A host that merely knows better has every start that the others
know of. So each start draws a number, and neighbours note the last 32 (`deploy::starts`).

- A host does not take a succession from one that lacks a noted start. That one sets its plan and disks aside once two hosts of a zone, whose data are no copies, dispute it.
- A host that was wiped or restored gets its lost starts back from its neighbours. Otherwise images of its peers from before that would overrule it. One that gives up its plan drops its own.
- A host gives clients a succession only once its neighbours have had their say.
- Each recorder's disk is stamped with its host's starts. One of an unknown plan is set aside only if it lacks the start at which the host last ran, so the one true disk in a host that was put back stays. [The zone's other disks](n-run-sets-true-disks-aside.md) must agree.
- One host's 410 for a retirement is ignored while two of a zone agree with the host, and is never stored. Two are.

## What failed

| Idea | Why not |
|---|---|
| Two hosts of a zone outvote the third | Two images from before a true change would outvote the one true host. |
| Believe no copy | A true host that was moved would be overruled by those images, and data that is renamed back is no copy. |
| Compare ticks with the change's | After an undo from an old backup, the true history is shorter for a long time. |
| Keeping a host's notes when it gives up its plan | They were of the undone history. It believed the next such host, and passed that on. The test found it. |
| A repaired host takes every lower count for its own | That covers the undo's start too. So a host that was repaired before the undo was believed, and stopped the others. And one from an undone change believed a repaired neighbour, followed a later plan, and was never overruled. |

## Cost and limits

Each start writes `disk.json`, and each host writes it once more within two seconds of a neighbour's start. A greeting is up to 1.5 kB longer, and `disk.json` up to 1 kB for each neighbour. A retired host that reaches one neighbour ends 4 s later.

## What no node can tell

Both of these only stall, and each has a test of the stall and of the way out. Each also has a mirror, which leaves the same files and in which going on would lose saved ticks. Those have tests too.

**Two disks from before a change count as lost.** One fix made a whole store of an earlier plan an old disk of the new one, and let a host whose data is a copy follow one peer. Model-run outside testing
showed that it lost saved ticks: two true hosts believed one from an undone change, the one that had been moved followed it, and the other then had two peers to follow. Both set their
stores aside and counted as whole. It was taken back. That case is `hosts_that_believe_one_from_an_undone_change_keep_their_data_even_if_one_is_a_copy`.

The ended plan's lineage could show that the two stores are from before the change, and close that hole. It cannot close this one. Let the third host die, let the two save more, and put them back. All three
disks are then as after a power cut at the moment of that death. If the first case goes on, so does this, and makes saved ticks anew (`a_recorders_host_that_died_before_the_other_two_never_makes_their_ticks_anew`). With the old fix put in again, both tests fail.
Within one plan the log runs that risk, since it cannot tell an old disk from a true one. Here it knows that two disks have lost all that they had of the plan, which is no covered fault.

A second attempt believed the third only if it had been ended by a `stop`, after which the other two cannot start without it. On real hosts, that repaired the two. But they can start with its replacement. So stop all three,
`replace` the third, go on, and then start its old machine beside the two that are put back. The three disks are those of the first case, with whatever notes the hosts might exchange at a stop. The attempt went on at about
tick 216, where 1,206 had been saved, and was dropped. `a_recorders_host_that_was_replaced_after_a_stop_never_makes_saved_ticks_anew` fails with it.

**A host that the undone change had added stops the others.** Putting back all hosts but that one is the very thing that H14 guards against, and only the operator's wish differs. They keep their data, and one now
names the host. They go on once it is gone and they have been restarted. If it keeps the new plan's files, a host with no recorder follows it, and has to be wiped.

The others also stop if no host has started under this version since the undo. A disk that 0.4.0 wrote last has no stamp, and is refused by name, as before.

Tests: `crates/lockstep/tests/service/files/undone.rs`, and for a run on one machine the last three of `change.rs` beside it.
