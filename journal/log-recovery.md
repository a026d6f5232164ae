# What may be shown after a restart

## A stopped zone

`export` and `verify` read three disks with no process running. They must show all that was ever
saved, and nothing that can change when the run resumes.

| Option | Verdict |
|---|---|
| Show the settled length | Misses the last commits: it is stored lazily, and its only holder may be the lost disk |
| Merge, and show the best log | Can change afterwards |
| Merge, then commit the best log under a new epoch | Chosen |

The second looks right, since all three disks then hold the same entries. But a controller that was
starting may have adopted a shorter log from two recorders, and its demand can outlive it in a cell.
When the run resumes, the recorders obey it and drop entries that a client has seen. That version is
the removal of rule 10 in the [model check](log-model-check.md), which finds the loss in 7,031
states. The seeded fault test did not find it in 200 seeds.

So recovery takes a turn as the writer. It promises on all three disks, then switches on all three,
then settles. Doing the three in one commit for each disk would be quicker, but a crash could leave
a new epoch's log on one disk that no quorum had promised. The price is that reading a stopped run
writes to its disks.

## A recorder that has just started

A merge ends with the entries, but their mark comes a moment later, from the peers' receipts. A
count given in between would look like lost ticks. So there are two answers: `servable`, which is
always safe to read to, and `vouches`, which says that the count has not fallen.

The first version vouched once all that it had merged was settled. Four seeds of a long run broke
that. A merge asks its two peers at different times. One can answer from an old disk and then merge,
and the other lose its disk and answer next, and never are two disks lost at once. The asker's own
disk is good, so nothing is lost, but it is behind and does not know. It now vouches only after
comparing logs with a *serving* peer that knows of its current start. Two good disks overlap every
quorum.

One case is left. If a controller dies in the middle of its start and stays down, recorders that
restart show no receipts for its log, and may be unable to vouch for it until it is back. They could
elect an epoch among themselves, as recovery does. That would depose a controller that is only slow,
and it was not built.
