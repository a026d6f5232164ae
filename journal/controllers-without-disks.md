# Controllers that fsync their own disks

## Problem

Inputs cannot be read twice and saved outputs must not change, so something has to reach a disk at
every tick. The obvious design has each controller sync a log of its own. It needs no recorders,
epochs or start numbers, which are the hardest code in the project. Is the rest worth it?

## Measured

`commit_cost journal:3:4 own-disk`, in `crates/recorder/examples`, gives both designs the same
uneven traffic from 640 controllers and the same journal code, with overwritten files and
`fdatasync`. A controller that falls behind puts all its waiting entries in one commit, which
favours it. The range of three runs of 3 s, on an idle 32-core AMD EPYC virtual machine with one
ext4 disk:

| Design | Copies | fsyncs wanted a second | Durable after, p50 | p99 | CPU a controller-tick |
|---|---|---|---|---|---|
| each controller syncs its own file | 1 | 32,000 | 44-52 ms | 86-109 ms | 339-374 us |
| three zones of three recorders | 3 | 2,250 | 2.2-2.3 ms | 3.9-4.2 ms | 6.1-7.8 us |

Those are the disk's costs alone. With their cells and compaction, real recorders take 27 to 31 us,
and the trip through the media adds a few milliseconds each way.

A controller that waited for its own fsync would fire at about 20 Hz. One that did not wait would
need a second thread, and its reaction time would hold two such delays, one for the input and one
for the output, against a limit of 100 ms. Either way the fsyncs alone take over three times the
whole CPU budget.

## What this does not show

All 640 files were on one disk. With a disk in every cabinet the queueing would go, and a lone fsync
here takes well under a millisecond. On such hardware the case rests on the rest:

- A lost disk would lose that controller's inputs, and with them the means to recompute or verify
  anything downstream. Copies elsewhere bring back the whole replication protocol.
- A disk that came back old would make the controller latch new values for ticks that others have
  used. It could not tell.
- A controller would wait on a device, and replacing one would mean moving its data.

## Choice

Controllers have no disk, and three recorders commit for a whole zone at once.
