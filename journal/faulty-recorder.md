# One recorder that computes wrongly

## The problem

A script flipped random bits in one recorder of a three-host deployment, and compared every export with an oracle of its own. On release `18f93c1f`, 1,300 flips changed
what clients saw as history in 11 of 12 trials. Five had a wrong output, and four of those raised no alarm.

Reading the code showed more ways than the one that the script found, which was a flip in the values that a recorder keeps for clients:

- A recorder worked out an entry's digest from the bytes that it had read. A misread entry got a valid digest, and a restarting controller could adopt it.
- A peer stored fetched entries with the digests that came with them, and never worked those out.
- A peer adopted a volume by the digests at its cut, which say nothing of the values beside them.
- The tick of a prune went from one recorder's memory to both peers' disks.
- A checkpoint of the model had no checksum until its recorder gave it one.

## Options

| Option | Why it was or was not taken |
|---|---|
| A digest from the controller with each value that a client gets | Not built. A log's digest covers all of a controller's columns, so a client of one stream would have to fetch them all. Volumes have no entries left. |
| Two recorders agree | Taken for clients. It needs no new stored format, and `watch` already followed all three. |
| Each recorder seals its own volumes | Not built. Times differ, so the three chains would share no file, and repair by name would be lost. |
| The client posts a last volume to a second recorder | Not built. A reader could then make a recorder unpack any bytes. A summary has only numbers. |
| A checksum of the whole recorder around each wait | Not built. By a count of its words it would cost about 7 us a controller-tick. Only what it tells others is covered. |
| Each writer leaves out one recorder in turn after failed starts | Not built. It needs no blame, but leaves out sound recorders after any flurry of restarts. |

## Measurements

All are from a debug build with optimisation, on a 32-core machine at a load of 100 to 260 from other work.

| Flips in one recorder | Count | Restarts of a node | Trials with a wrong or changed value | Trials that stayed stalled |
|---|---|---|---|---|
| Any writable page, the script unchanged | 2,076 | 90 | 0 of 4 | 0 |
| Any writable page | 11,363 | 520 | 0 of 27 | 0 |
| Words that had just changed | 4,320 | 354 | 0 of 28 | 0 |
| The code of `recorder`, `quorum` and `volumes`, before recorders hashed their code | 10,335 | 321 | 0 of 28 | 1 |
| The same code, after that | 4,158 | 103 | 0 of 6 | 0 |

The last four rows are from a copy of the script with two changes. It goes on after a `faulty_host` alarm. It also allows an "occupied" that the scan of that tick does not have, since by then the
unchanged script reported those with no flips at all, and without this work. It still catches any logged input that changes between two exports.

In the stalled trial, both sound recorders kept starting until all hosts were restarted. Which answer did that is not known. A recorder now hashes its own code, and so ends within seconds of such a flip.
A processor that gave the same wrong answers would still stall the zone. The peers cannot simply shun it as a writer does, since a recorder that has come to doubt its disk needs both peers.

| Cost, 48 controllers, three pairs of runs side by side | Before | After |
|---|---|---|
| The three recorders' CPU for a controller-tick, us | 74.8, 35.2, 67.2 | 79.8, 41.6, 70.7 |
| How much later `watch` shows a value, median ms | | 3.6, 7.2, 2.5 |
| The same, 95th percentile | | 23, 26, 11 |

A read now moves twice the bytes. That, and the gap at a change, were not measured.

## Wrong guesses

- Counts could stay the furthest of any recorder. One wild count then fails every export. They are now the furthest of two, and [two tests changed](replaced-tests/recorders.md).
- If every volume is confirmed when it is sealed, a client need only confirm the last. A volume of an earlier release, or one that was sealed for a peer with a gap, never was. The client now walks back to where two chains meet.
- A writer need not check the seal of what it reads back, since it compares the digest at the end. A liar's cell can then spoil the read of a sound recorder's log, which asks for an audit and blames the wrong one.
- A medium's hash of the shared code pages covers the recorders. It names the host, but does not silence a recorder.

## Which answers keep the peers starting

A second, model-run pass gave one recorder of quorum's simulated zone each of 37 lasting lies, through a catch-up and three audits. The code that the stalled trial had flipped is not known, so it is not known which lie that was.

| The lie | What it did to the sound recorders | Now |
|---|---|---|
| Later start numbers of both peers, in a poll or a cell | Both started again, for ever. | It is heeded three times. |
| A clock from the asker's future | Both doubted their memory, for ever. | It is heeded three times. |
| A later era, with a promise to match | Both closed after each opening. | It is heeded three times. |
| The same, and "no opener is needed" | Both stayed closed. | The two open an era. |
| A report with another seat, no logs, or more settled entries than entries | The opener crashed, or the audit failed. | It is not heard. |
| A better log, but no entries of it | One never caught up. | It asks its other peer. |
| A wrong base, from the opener | Their disks were set aside. | They keep their disks, but the era [does not open](bugs/n-faulty-recorder-holds-up-an-era.md). |
| A report with a wrong length, last digest or attempt | The era did not open. | The same. |
| A later start number of one peer, or a later epoch with fetched entries | One stayed out, and the zone went on. | The same. |
| "The plan has ended" | The zone stopped. | The same, but a wrong byte can no longer say that. |

Messages between recorders had no checksum of their own, and postcard ignores bytes that are left over. So any flip in the encoder's code was a lasting lie. A message is now decoded again and compared before it is sent.

Counting strikes does not work for start numbers. The first false number costs a recorder its certainty about its disk, and it then needs the liar's answer to start at all. So that lie must be refused at first sight, which we took to be safe because any message may be lost. [That was wrong](bugs/n-deep-search-of-linked-zones-fails.md), and strikes are now counted after all.
Dropping the whole answer after three false clocks failed for the same reason: the two needed the third's status to open an era. Only the quoted clock is ignored.

The same pass flipped 3,414 bits in one recorder of three hosts, during 13 changes, 82 backups, 55 catch-ups and 53 restarts of both peers, once with `--keep`. An oracle in Python found no wrong value in exports, backups or `watch`, and no stall.
A `watch` of 2,100 streams stayed right and moving through three changes with one recorder paused. These runs were on the code from before the rules above.
One of 16 changes beside a paused recorder was refused after five seconds without an answer. The load was between 400 and 750, but the cause was not shown.

Later runs added 6,136 flips, 45 changes and 83 prunes, each of which restarts a host. None gave a wrong value. In the first, the flipped recorder and a restarted peer both stayed starting for over a minute, while flips went on.
That is two faults at once, since a start needs both peers. It did not come again, and what held the flipped recorder is not known.

The vote had one regression. Beside a dead recorder, `export --to` waited for the other two to have the same count, even if both had the ticks that it wanted. It now waits only for those ticks.
