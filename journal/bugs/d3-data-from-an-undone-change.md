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
know of. So each start draws a number, and neighbours note the last (`deploy::starts`).

- A host does not take a succession from one that lacks a noted start. That one sets its plan and disks aside once two hosts of a zone, whose data are no copies, dispute it.
- A host that was wiped or restored and has rejoined takes its lost starts for its own. Otherwise images of its peers from before that would overrule it.
- A host gives clients a succession only once its neighbours have had their say.
- Each recorder's disk is stamped with its host's starts. One of an unknown plan is set aside only if it lacks the start at which the host last ran, so the one true disk in a host that was put back stays.
- One host's 410 for a retirement is ignored while two of a zone agree with the host, and is never stored. Two are.

## What failed

| Idea | Why not |
|---|---|
| Two hosts of a zone outvote the third | Two images from before a true change would outvote the one true host. |
| Believe no copy | A true host that was moved would be overruled by those images, and data that is renamed back is no copy. |
| Compare ticks with the change's | After an undo from an old backup, the true history is shorter for a long time. |
| Keeping a host's notes when it gives up its plan | They were of the undone history. It believed the next such host, and passed that on. The test found it. |

## Cost and limits

Each start writes `disk.json`, and each host writes it once more within two seconds of a neighbour's start. A greeting is up to 1.5 kB longer. A retired host that reaches one neighbour ends 4 s later.

## Still open

Each of these only stalls, and has a test that is expected to fail.

- **Two disks from before a change count as lost.** A fix made a whole store of an earlier plan an old disk of the new one, and let a host whose data is a copy follow one peer. Model-run outside testing
  showed that it lost saved ticks: two true hosts believed one from an undone change, the one that had been moved followed it, and the other then had two peers to follow. Both set their
  stores aside and counted as whole. It was taken back. A store of the earlier plan may be the true one, and only its log's end against the change's tally could tell.
- **A host that was repaired before the undo is believed.** Taking its lost starts for its own covers every lower count, and so the undo's start too. The others stop, and keep their data. A neighbour
  would have to hand back the lost starts themselves, where it has only the last.
- **A host that believes a repaired neighbour in that way** follows the later plan and is never overruled, so its recorder goes on refusing its disk.

The others also stop, and keep their data, for a host that the undone change added and that was left running, or if no host has started under this version since the undo. Neither can be told from
a host that knows better. A disk that 0.4.0 wrote last has no stamp, and is refused by name, as before.

Tests: `crates/lockstep/tests/service/files/undone.rs`, and for a run on one machine the last two of `change.rs` beside it.
