# D9: with one recorder's host dead, a second recorder could not restart

Known before as K24, and shown by model-run outside testing of 0.4.0. It is fixed but for a host that dies in the power cut itself, for which there is no safe fix.

With standbys, every stream went on without a dead host. A restart of a second recorder, on its own sound disk, then stopped the zone until the dead host was back
or replaced. So did a power cut, however long after. Every start asked both peers, since a recorder cannot tell that its disk is old.

Call the recorders A, B and C, with C dead. The danger is that A and C have committed what B lacks, and that A's disk has been put back to before that.

## What can tell

| Evidence | Verdict |
|---|---|
| A file's time of birth or of change | An image of a whole disk keeps both, and one such disk is a covered fault. A directory that is renamed back keeps its files' times too. |
| The host's notes in `witness/` | They are on the same disk, or on a host that may be the dead one, and up to 0.2 s behind. |
| Controllers' memory | None outlasts a power cut. Without one, each log's writer would have to be alive. |
| The kernel's boot id | It says that the machine has not rebooted, and nothing about its files. |
| **The store's digest, in memory that outlasts the process** | Exact, until the supervisor ends. This is rule 20. |
| **The surviving peer, if it can know that nothing was committed without it** | Exact, also after a power cut. This is rule 19. |

B can know that only if A may not commit with C behind its back. So the two *write C off*: each stores a start number for C that C has never had. No new rule for commits was needed, since
rule 8 already voids the words of an earlier start, and C's next start needs an answer from both. Two disks with the same number then have everything. Each has what it committed with C, since it
stored the number after that, and what the two committed together is on the one that is not old.

The flag shares a byte with `doubts`, so stores of 0.4.0 read as they did.

## What nearly went wrong

- A start of C asks A and B at different times. A could answer, be put back, and start beside B before B is asked. So C asks again if one knows of a later start of the other. In our first version it did that before it checked its own number, and
  two old disks waited for each other, in 5 storms of about 50,000.
- A start beside one peer takes the next number, which would have been just the one of a write-off, and ended it without the other peer. A write-off now skips a number.
- An opener counted any two marked recorders, one that was written off too. It now counts pairs by rule 8, and the canvass uses the same test as the reports.
- Beside one peer, a disk that has settled more than the peer is not of another history: it may have committed with C. It opens an era, and is not set aside.
- Two disks can now be put back and start while C is away, so C may later agree with two histories that do not agree with each other. The one with the higher era won, which a script showed to be the
  abandoned one. It is now the one that was begun last.
- A start did without a peer only in its first round. Model-run outside testing had the third answer that, and then die or fail on a full disk, and the start waited for good. The survey now times out too.
  A recorder on a full disk still answers, so it is not written off, and a power cut then waits for it.

## What no node can tell

Cut the power of all three at one moment, and let C stay dead. That leaves disks a and b.

Now let only B lose power at that moment, and take an image of A. A and C go on, as they must, since one dead host may not stop the railway. Then they lose power too, C for good, and A's disk is put back
from the image. A and B start on the very same a and b, times of birth included, and hear the same: nothing. If they start in the first case they do in the second, and make saved ticks anew, after
one old disk, which is a covered fault. `a_host_dies_in_a_power_cut` plays both, and compares the disks.

A fourth host could tell the two apart, if A and C had to get its word before they commit without B. That would put a time-out and an fsync on another machine into the gap of each recorder's death, which
is promised to be under 100 ms, and would not help a deployment of three hosts. Trusting times of birth would start the railway in both cases, and lose ticks only for an image. We kept the stall: it ends
with `replace`, by which someone says that the dead host's disk is given up.

## Cost

- The same argument forces a choice. If C was only paused or cut off for 5 s, and B dies before C has started again, A and C now wait for B. Before, they went on. A shorter time would cover more power cuts, and meet
  this more often.
- Such a C needs two round trips to both peers before it counts again. At first it also copied their logs, as any start does. A sweep of the simulator (`seeds 213 --standby --networks`) then had the peer
  with the longer log die 50 ms after C woke, and C waited for good. It now copies first only if it is not sure of its disk, or the numbers show that a copy of it has run.
- A start without one peer takes 2 s longer. That wait lets a living third recorder repair two old disks.
- If *two* disks are put back to within one write-off while C is off, they now start, and only `witness/` or another zone can tell. Before, they waited for C. That is not a covered fault.
- Each commit makes two writes of 16 bytes to shared memory.

## Tests

`service/files/dead_host.rs` has the power cut, the restart and an old store on real processes, and `sim/tests/eras.rs` the power cut with standbys. In `quorum`, the `rule_19` scripts lose a
value with a rule taken out. The model check has write-offs and starts beside one peer, and two new kinds of storm have hosts that stay down.

`a_zone_starts_after_a_power_cut_that_has_killed_a_host` is the open case, and `a_zone_goes_on_when_a_long_sleeper_wakes_after_another_has_died` the first cost. Both are expected to fail.
