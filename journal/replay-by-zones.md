# A replay in every zone at once

## The problem

An era stops all linked zones. At 5,000 controllers, an audit that had to replay the logs was first measured in the simulator, on one core:

| Step | Cost |
|---|---|
| Counts | 0.25 to 0.44 s, on the opener's loop |
| Programs and the ends of all logs | 33 MB to the opener, in 19 rounds |
| Replay | 2.9 s, on the opener's loop |

The opener was silent meanwhile. Others wait only 0.7 s for an opener, so rivals began, and each new attempt threw the evidence away. On 400 machines, two such stops took 16 and 19 s.

## The design

- The audit and each replay are *jobs*. The core hands them out and takes their outcomes, so it still has no thread. The process has one helper thread, and the simulator and a reader of stopped disks run a job at once.
- In each zone, the recorder that lacks least replays with its own programs. It gets only the entries that it lacks, and the rows that cross a border.
- A replay is named by its logs and its recorders, and its state is kept by those recorders. The opener works out what to send from their answers alone, so a later attempt or a rival goes on with it.

| Option | Verdict |
|---|---|
| Only move the whole replay to a thread | It ends the rivals, and leaves 3 s and 33 MB. |
| Each disk replays the logs of which it has the best copy | No entries would move. But a zone's logs would be split at random between two disks, and each hop of a same-tick path would cost a round. |
| Each round begins again from the snapshots, so that nobody keeps state | Zones without standbys need a round for each turn of a cycle across a border, and would pay a whole replay for each. |
| Zones send rows straight to each other | It saves half of each round. But the opener must know when all is delivered, and it already reaches every zone. |
| Pass on logged rows before they have been made again | Chosen. A zone is confirmed only once it has made them itself, so the induction along the links holds. |

## Measurements

The simulator ran `generate country` with 5,000 controllers and standbys in 29 zones, with 20 ms round trips and no limit on bandwidth. The real time of every step, answer and job of a recorder was charged to
virtual time, as if each had a core for its loop and one for its helper. The harness is in commit `f29b8d71`. The build is the optimised debug one, and the machine was shared. A time runs from when zone 0 has closed until every zone serves.
The old code was not run in this harness.

| Version | With a replay | Counts alone | Messages |
|---|---|---|---|
| The first | 6.27 s | not run | 52.5 MB |
| The last | 1.10 s and 1.27 s | 0.67 s | 17.1 and 19.2 MB, or 14.4 MB without a replay |

Four things changed between the two, in one step. Each can be read from its own phase:

| Change | Before | After |
|---|---|---|
| A parcel has only the values that differ from the row before. | 24 rounds, of 256 KiB each into one zone | 2 rounds |
| The summaries are read once for counts and briefs, and the graph's edges lie in one table. | 700 ms | 363 ms |
| The opener's checksum of its own state leaves out the reports' logs. | 15 to 30 ms at every step | not timed alone |
| The harness gives each interlocking the zone of its neighbours, as the planner does. It had put all 12 in the last zone. This is no gain of the product's, and it also cut the rounds. | 988 ms for a report, and 481 ms for a replay | 153 ms at most for a replay |

Where the 1.10 s goes:

| Phase | ms |
|---|---|
| Promises and reports, until every zone has a quorum | 208 |
| Comparisons of digests, in two rounds | 56 |
| Counts and briefs | 363 |
| The zones' own replays, until the slowest has answered | 189 |
| The rows of the borders | 156 |
| Mark and Go | 128 |

The limit is argued to be about 0.3 s: seven round trips, and the largest interlocking's replay. The counts stand in the way. They build the plan's whole graph from the reports at every era, on one thread.

## Wrong guesses, and what the checks found

- I took the 24 rounds for rows that went to and fro along cycles. They were plain rows, sent whole, that did not fit one message.
- The deep search of endings found three openers of one zone that gave way to each other for ever. An opener no longer promises its own era first, and so had dropped its attempt for any rival's, even a lower one.
- The 20,000 storms of each kind found an opener that failed an assertion after it was put back with its memory. It asked again for an era that it had marked. It now takes no report from a disk that has that era.

## What is left

- Without standbys no rows are logged, and each turn of a cycle across a border takes a round. That was not timed at this size.
- Nothing here has run on separate machines at this size.

## Second reading

A model that had not written the change read the log's part of it, and had no objection. It found that a recorder which has a whole log takes the opener's word that it is the base, and does not compare the digests itself. That check is written, beside [the pace of catching up](returning-site.md#what-else-a-return-costs), and is not in the product yet. It did not read the zone's own
replay in `protocol`, which the simulator's restores and its replay at the end of every scenario check.
