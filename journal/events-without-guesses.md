# Events and `status` without guesses

## The problem

Model-run outside testing of `18f93c1f` found that the record of an incident was wrong just when it mattered.

| Symptom | What was guessed |
|---|---|
| Two hosts stopped 2.5 s apart were one line, which reads as a pair that was down together. | Alike things within 5 s are one. |
| One stall was split, or two were joined. | Stalls within 2 s of each other are one. |
| Two dead hosts and 8 s without a saved tick left no event. | Only a leader's host wrote down stalls, and that host was dead. |
| A change stripped earlier takeovers of their hosts and causes. | The present plan says where instances were. |
| A leap of the clocks by 60 days deleted all events under `--keep 30d`, with exit code 0. | A date is an age. |
| A paused supervisor made `status` report a missing driver, a stall and the wrong leader. | A missing report is an empty report. |

Three scripts show the first, third and fifth. All three fail on that release, and hold now.

## Decisions

Only the chosen options were built. The others fail by argument.

### What joins stalls

| Option | Verdict |
|---|---|
| A better window | The window had been "any overlap" and then 2 s, and each broke the other case. |
| One event for each region of the model | Two faults in one region would be one event, and a change loses the regions. |
| Each stall names what it waits for | Chosen. Health reports already have that, for `why`. Buffers that feed no stream are recorded too, or the chain would break there. |

With one of 160 controllers paused for 12 s, 642 streams made one line with the right cause. The run wrote 488 observations, or 125 kB, and `events` took 15 ms. That is one run of a debug
build at a load of 77. A line now has about 255 bytes where it had 135, mostly for its stamp.

### Who records a dead host's stall

| Option | Verdict |
|---|---|
| The instance that leads next | It does not know when the stall began, and nothing is listed while the stall lasts. |
| Infer a stall from a silence | A host that is cut off finds everybody silent, and would invent a stall of the whole railway. |
| Recorders' hosts ask their recorders all the time | It costs traffic in calm running, and repeats what live leaders write. |
| They ask only while a neighbour is silent | Chosen. Two recorders that save nothing are proof. One recorder is not, so its word counts only if the leader's host did not live on. |

It takes two looks, so an outage under about 2 s may have only its `silence`. A zone whose hosts are all dead has no witness, and is known from its neighbours' silences and stalls.

### Order between hosts

| Option | Verdict |
|---|---|
| Join causes by epoch alone | That gives the order of takeovers, but no length for a replaced leader's stall, and no order for anything else. |
| A hybrid logical clock | One clock that is 60 days ahead drags its zone along for good, and zones exchange no events. |
| Each host notes its distance from the median of its zone's recorders' clocks | Chosen. It costs one request to each keeper when something has happened. |

On six hosts, one of them an hour behind, a kill, a freeze and a switch were listed in their true order with their true causes. At first a host compared clocks only at its first copy, so its first
five seconds were out of order for that long. It now also compares at its start.

The first ordering of boots was wrong, and a unit test caught it. It sorted all boots by date and then put each after its parent, so a lost disk's boot landed between two boots of the new disk.
Only the last boot of each disk is sorted now.

### `--keep`

| Option | Verdict |
|---|---|
| Delete when both the date and the running time say so | A page dated in the future would outlive its successors, and leave a hole in the sequence numbers. |
| Count ticks, as for history | Regions differ in their ticks, and a host with only recorders has none. |
| The running time since a page last grew | Chosen. A copy must bring its age along. Otherwise two keepers hand a deleted page back and forth for ever, each counting from zero. |

A repeated backup had the same fault. It looked seven days back from its latest page, so after one leap it would have missed all later events. It now compares the lengths of pages, and reads its own logbook whole.

### `status`

A recorder's date for the last tick would say whether a stream moves, but that is a wall clock again. So while a host is silent, a survey counts twice, 150 ms apart. On six hosts, `status` took 0.20 s
with a dead host and 0.65 s with a frozen host. Those are single runs. With all hosts answering, nothing more is asked.

## Other uses of the wall clock

These come from a search of the source. None was provoked.

| Where | What a wrong clock does | State |
|---|---|---|
| The latest observations in memory, "has just recovered", a start's model, and which hosts a backup has heard | It dropped new events, or misjudged. | Fixed. |
| `quorum`'s `era/side.rs` and `era/audit.rs` | Of two histories after disks were put back, the history with the later date is taken for the present history. | [Fixed](no-dates-in-decisions.md). |
| `Shelf::drop_plans` | With `--keep`, it orders plans' files by their dates. A step back during a change could delete the coming plan's files. | [Fixed](no-dates-in-decisions.md). |
| `Shelf::tidy`, and `FURNISHED_FOR` in the recorder's store | A leap forward can delete a draft or a prepared store that is still in use. | [Fixed](no-dates-in-decisions.md). |
| `Authority::admit` | Of two replacements with one generation, the wrong one may win. Either is safe. | Harmless. |
| A medium's boot time, and a recorder's `Uptime` | The first only ranks handshakes. The second takes a leap for an absence, which is the safe side. | Harmless. |
| `--from` and `--to` with times | They go by the stored dates. | Inherent. |

## What model-run outside testing found

Five or ten hosts ran in network namespaces, on a machine with a load of 150 to 260. The oracle was the script's own list of the faults that it had made.

| Trial | Result |
|---|---|
| A link cut one way, in a ring | One stall was two events, and the larger had no cause. The earliest spell was taken for the origin, but spells 16 ms apart have no reliable order. The reader now follows the waits to their end. |
| A cut between two recorders' hosts | Three streams were listed as three and one. A leader's account now joins only the witness's account of the same stall. |
| A frozen host, and a change before it thawed | Its takeovers said that the leader had run. That cause rested on the old leader's own word, and the change ended it first. The host's standstill now counts too. |
| A host cut off, with standbys | `status` said that a part lags "though no disk, link or host does". It no longer says so while a host is silent. |
| Four other one-way cuts; a kill, a freeze and a cut at once; all hosts killed; all frozen | The starts, ends and causes were right. A host that is cut off still takes one line for each neighbour that it misses. |
| Three keepers' disks lost in turn, with clocks off by -400 days, +400 days and -1 hour; backups across leaps of 60 days each way | Three gaps and the true order. The backup's list equalled the live list. |
| A calm minute | No event. |
| Ten cuts of 2 s | 68 kB on each keeper. A link that flaps like that all day would write about 1.7 GB, which only `--keep` bounds. |
