# D9: with one recorder's host dead, a second recorder could not restart

Known before as K24, and shown by model-run outside testing of 0.4.0. It is fixed but for a host that dies in the power cut itself, and for a long sleeper in a zone with no witness. Three hosts allow no safe fix for either.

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
- A recorder on a full disk still said which starts it knew, at each of its restarts, so it was never written off, and a power cut then waited for it. Those words no longer count as a sign of life.
- A C that woke, heard both peers, and then lost B before B had ended the write-off went on with A by rule 20. An old disk of A could then pair with B, and saved ticks were made anew. Found by reading, and shown by
  `rule_22_a_write_off_that_one_peer_has_ended_still_holds`. C now notes on its disk that it is *recalled*, until both have answered.

## What no node can tell

Cut the power of all three at one moment, and let C stay dead. That leaves disks a and b.

Now let only B lose power at that moment, and take an image of A. A and C go on, as they must, since one dead host may not stop the railway. Then they lose power too, C for good, and A's disk is put back
from the image. A and B start on the very same a and b, times of birth included, and hear the same: nothing. If they start in the first case they do in the second, and make saved ticks anew, after
one old disk, which is a covered fault. `a_host_dies_in_a_power_cut` plays both, and compares the disks.

A fourth host could tell the two apart, if A and C had to get its word before they commit without B. That would put a time-out and an fsync on another machine into the gap of each recorder's death, which
is promised to be under 100 ms, and would not help a deployment of three hosts. Trusting times of birth would start the railway in both cases, and lose ticks only for an image. We kept the stall: it ends
with `replace`, by which someone says that the dead host's disk is given up.

## A sleeper that wakes after B has died

The first fix left A and C waiting for B if C had been paused or cut off for 5 s. 0.4.0 went on. Three hosts cannot have both. Let C be cut off, A and B write it off, and all lose power: A and B must start. Now let only B
lose power at that moment, take an image of A, mend the cut, and let A and C go on. Cut their power, and put A back. Again A and B have the same disks and hear nothing. So it takes evidence from elsewhere, of which there are two kinds.

| Evidence | Use |
|---|---|
| That C's process lives | A write-off costs nothing against 0.4.0 if C has restarted, since such a C always needed both peers. So C is not written off while its receipts arrive, or while its machine accepts connections that it does not answer. |
| The linked zones' lineages | They are a fourth party that every start after a power cut asks anyway. A and C go on through an era, which another zone must have stored as open first. A pair that may be old waits if it lacks that era. This is rule 22. |

Three things nearly went wrong. We first held back only C's "go", but A alone settles the era's bases, with the ends that were never committed, and a script lost those. A B that is marked for the recall's era would know it and
keep its write-off, so a mark now ends any write-off that two disks do not share. And a storm had an old pair named as outdated, for a claim that it lacked, where it should wait for the third.

What is left is a whole machine that is frozen or cut off, in a zone that is linked to none, or only to zones with the same trouble. `status` then says which peer wrote the recorder off, and to start or replace its host. In a zone of four
hosts or more, a fourth seems a witness, but it is one disk, and not one of the zone's. An image of it beside that of A gives the same three disks as the power cut again. It takes a quorum that the pair must hear, which is a linked zone.

## Two waits whose first fixes were taken back

Model-run outside testing found both, and then broke both fixes. Each wait was only a stall, in the seconds before a write-off.

| Wait | What we tried first | What that caused |
|---|---|---|
| A recorder that is killed between its new number and its opening is no longer sure of its disk, and waits for the dead host. | It stayed sure, and could be ahead of its peer's number for it. | Two killed starts reached the number of its own write-off. Its survey ended that at one peer unseen, and one old disk then made about 155 saved ticks anew. |
| Each restart or era counts the 5 s anew. | A peer that a start had done without was missed at once. | If both others restarted, a cut of under 3 s had the third written off. |

The skipped number of a write-off rests on a sure start being at most one ahead of its peer. The storms passed with the first fix, since it takes two starts whose surveys are all lost.

What holds now:

- A sure start beside one peer takes no new number. A number voids the receipts of a lost disk, and this disk has them all, so to its peers the restart is a pause. No count of kills gets it nearer to a write-off's number.
- One of the two must have counted the whole 5 s. The other takes its word if it has not heard the third since its boot. Our first version took the receipts left in its cells for a sign of life. An era no longer begins the count anew.

If both restart, nobody knows how long the third has been silent, and the count does begin anew. Model-run outside testing showed that one restart near the end still delays the write-off, by the 2 s for which that start waits for the third. That wait lets a living third repair two old disks, so it stays.

Tests: `a_recorder_restarts_twice_beside_a_host_that_has_just_died` and `a_restart_does_not_delay_the_write_off`, each also without its rule, and `an_era_does_not_delay_the_write_off`. The model check now kills a sure start at any step. Against the fixes' faults: `rule_20_killed_starts_do_not_count_their_way_past_a_write_off` and
`rule_19_restarts_do_not_hasten_a_write_off`.

## Cost

- A recorder that is paused, or whose disk hangs, is not written off until its machine's queue of connections is full. Model-run outside testing measured that at under ten minutes, after which it is a sleeper like any other. Until then a second host that
  reboots waits for it, as in 0.4.0, and so does a power cut. A linked zone could write it off and recall it. We leave that: it is a new rule for a stall, and every pause of 5 s would then cost a recall, for which all linked zones must answer. In an unlinked one, no node can tell a pause that will end from a hang that will not.
  Expected to fail: `a_host_restarts_while_another_ones_recorder_has_long_hung`, and for the long pause `an_unlinked_zone_goes_on_when_a_long_sleeper_wakes_after_another_has_died`.
- In a linked zone, a host that restarts beside a dead one opens an era, for which all linked zones must answer. So does a recall, and they stand still while C copies.
- Such a C needs two round trips to both peers before it counts again. At first it also copied their logs, as any start does. A sweep of the simulator (`seeds 213 --standby --networks`) then had the peer
  with the longer log die 50 ms after C woke, and C waited for good. It now copies first only if it is not sure of its disk, or the numbers show that a copy of it has run.
- A start without one peer takes 2 s longer. That wait lets a living third recorder repair two old disks.
- If *two* disks are put back to within one write-off while C is off, they now start, and only `witness/` or another zone can tell. Before, they waited for C. That is not a covered fault.
- Each commit makes two writes of 16 bytes to shared memory.

## Tests

`service/files/dead_host.rs` has the power cut, the restart and an old store on real processes, and `sim/tests/eras.rs` the power cut with standbys. In `quorum`, the `rule_19` scripts lose a
value with a rule taken out. The model check has write-offs and starts beside one peer, and two new kinds of storm have hosts that stay down.

`a_zone_waits_for_a_host_that_a_power_cut_has_killed_and_loses_nothing` has the case that no node can tell, and the test after it cuts the power 4, 7 and 10 s after the death. Each part of rule 22 has a script in
`linked/recalls.rs` that loses a value without it, and a kind of storm has sleepers. The model check has one zone, and so no recall.

The first three tests on real processes were seen to fail: with no write-off or no start beside one peer, with no footprint, and with any one peer taken as enough. So was the test of a paused recorder, without its rule.
A recall was run once on six hosts with 250 controllers in two zones, where every stream had moved again 5 s after the second death. A full disk was run once, and was written off after 6.4 s.

These changes moved the random draws of `a_host_that_dies_leaves_no_gap_over_200_ms_and_a_shorter_one_as_it_is_switched_back_to`, which then found 83 ms at one start in the ring, over its 70. That limit held by chance. Over 12 seeds,
5 of 48 starts exceeded it before the changes and 3 of 48 after, and seconds with no start had gaps of up to 84 ms. The timers' jitter is the cause. In six seeds three starts had 80, 80 and 83 ms, and the very same seconds with no start had 80, 79 and 83. With no jitter no start had over 40.
So one start in the ring may exceed the limit only if that second does without it, and another test holds a ring with no jitter to it.
