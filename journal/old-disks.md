# Noticing two or three old disks

## Problem

A merge takes the best of a zone's three logs, and three old logs agree. Tests on real processes put back
all three disks of a stopped run, all three of a running one, and two while the third had been down. None was
refused. Two old disks beside a good third were already repaired.

Nothing on a disk can say that the disk is old, so the evidence must lie elsewhere.

## Options

These were settled by argument, and only the last was built.

| Option | What goes wrong |
|---|---|
| The third recorder refuses when both peers are behind it | One old disk and one that was down look the same, and that must be repaired. |
| Each host notes its disks' journal numbers, and a disk below its note is not *whole* | It reuses rule 9, but refuses two old disks that the third could repair. A host that is restored brings its old note. |
| Hosts tell their neighbours those numbers | Recorders would have to wait for neighbours before they start, or race them. |
| The controller is the witness of its own log, and its host remembers for it | Chosen. |

Only a controller can give a tick a second value, so the rule sits there: it adopts no log shorter than a
count that was once committed. Such a count stays true for ever. It may be old, lost or repeated, the highest
wins, and it cannot stop a sound zone. 100,000 seeds of the log's random faults, with and without exact counts,
and 28,000 of the simulator's found no such stop. Most controllers are on hosts with no recorder of their zone, so
a restore of all three recorders' hosts leaves witnesses.

## Details that mattered

- **Recorders must refuse too**, or they would serve lower counts, and controllers with no witness would go
  on. They read the floors from the controllers' cells while they merge, and only before the survey. A floor read
  later could be newer than the peers' answers, at every retry.
- **A running controller shows what it has dropped, not what is committed.** It still holds what a recorder
  lacked, and can put that back only into recorders that serve.
- **It shows that at every trigger**, in the cell with its entries. At first it did so in the control cell, and
  only after four triggers without a commit, to spare three cell writes a tick. We assumed that disks could not
  be swapped faster. `chaos` did it in 1 of 48 tries, and the zone then served lower counts for 0.3 s before it
  refused. The entry cell is written anyway, so the floor costs it about three bytes.
- **The last commit counts too.** A restarted controller first took its count from its last health report, up
  to five triggers old. In 1 of 180 rollbacks by `chaos`, the third recorder had stopped one commit early, the
  controller was killed, and a confirmed `set` was lost. The two receipts for that commit were still in the third
  recorder's port. So a start reads them, and passes them on in the survey. While a recorder lacks such a commit
  it takes entries from the epoch that wrote it, and a call for a new epoch makes it refuse. 360 more
  rollbacks lost nothing.
- **A serving recorder does not stop on a floor alone.** It may just be behind, with one peer down, and could
  not start again. It stops when the controller has two fresh promises that are both short, which no covered
  fault can cause.
- **A count is not enough.** An old disk may end with a dead boot's entries, which were never committed. If its
  successor had committed no more than that many, the old log was long enough, and was adopted in place of the saved
  one. [The model check](log-model-check.md#restores) found this. A floor now has an epoch. The first version took that
  from any run of entries beside any demand of the same epoch, and stopped a sound zone in 2 of 2,400 seeds.
- **Recovery refuses before it takes an epoch.** Otherwise one `export` would lift the old logs above the true
  disk, and putting that back would no longer help.
- **The note is overwritten in place**, in two files by turns. A rename would commit the file system's own
  journal five times a second, beside the recorders' fsyncs. Its thread takes 0.3 us a controller-tick at 640.

## The last two witnesses

If all of a zone's hosts are restored, another zone has still used rows that the logs lack. A sensor would be
read again for those ticks, and in the end feed the other zone from a different history: a wrong value, and not
only a lost one. A boot already learns from its consumers how far to replay, so a sensor now stops when it is
asked to replay what its log does not hold. That demand does not cross to a further controller, so
[neighbours became witnesses too](restored-zones.md).

A `watch` in a deployment outlives a restore of every host, and in a test it was still running a minute later.
A count below its cursor proves nothing, since another recorder may have been ahead. But one recorder's own
count never falls, so the watch compares each with itself.
