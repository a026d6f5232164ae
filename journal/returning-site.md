# A site that returns

## The problem

On 400 machines, a data centre came back from a partition, and all 29 zones closed twice, for 16 and 19 s. At three sites, a return stopped everything for 8.5 s.
The other two sites had been serving throughout. Recorders logged no reason for an era, so the causes were found by reproducing them on one machine, in network namespaces.

| Defect | What happened |
|---|---|
| A false doubt | A deposed leader heard its neighbours before its recorders, and found rows gone. It had 25 triggers to hear of a successor, but those were counted from the stall, so the partition had spent them. The written-off recorder beside it obeyed its demand for an audit. |
| A needless recall | A returning recorder missed one peer's HTTP for 2 s, counted as recalled, and opened an era while both peers were committing. |
| An outbid opener | An opener that was slow for 0.7 s was overtaken by a rival. It then canvassed again, and closed everybody again. Its own canvass counted as "an opener is at work", which kept it from rejoining. |

They are of one kind. The canvass asked whether an era could open, and never whether one was needed.

## The false doubt

| Option | Verdict |
|---|---|
| Count the 25 triggers from the sign | Any heal that is more uneven than half a second defeats it. |
| Wait until two recorders echo a later beat | Sound, but only a log with a standby has beats. An old boot that wakes beside its successor has the same false sign. |
| **Wait until an entry is committed that was appended after the sign** | Two receipts of the writer's own epoch show that no successor had been elected at the sign. It needs nothing new in the log's protocol: an empty record is enough. |

The other signs of a controller still count at once. Rows are used only once they are committed, so no successor can explain rows that contradict a digest.

## An era needs a reason

A closed recorder now opens an era only for its own doubt, for a change, or because its own zone has no two recorders serving. A zone that is in need has closed recorders of its own, so nobody need judge another zone.

| Option for "is my zone served?" | Verdict |
|---|---|
| The canvass's answers alone | They grow old. A recorder that stands still between its canvass and its promises closes zones that have recovered. |
| Every recorder checks at the promise | A recorder can judge only its own zone. The other zones would close while the zone in question refused. |
| **The opener's two peers are asked first, and may refuse** | Once one has promised, two recorders of that zone are closed, and the need is a fact. It costs one round trip and one fsync. |

The opener does not promise first itself. A promise that its peers then refused would stay on its disk, and would make every writer of the zone start again when it rejoined.

A recorder serves with a peer if it has had that peer's receipts, or its answers from the same era, within three times an opener's patience. The old test used answers alone, within 0.7 s, and each peer is polled only every 0.6 s.
The time is not `third_peer`, which an upgrade shortens to 150 ms for the life of the process.

All of this only withholds promises and recalls. To the other rules that is the loss of a message, which they already allow.

## What was left as it is

- **A recorder with a doubt stops the majority again if a rival's era has opened without it.** The alternative was to store in the lineage that an era had replayed, and let that clear earlier doubts. But a doubt often comes from the
  recorder's own copy, which that replay has not seen, and only three disks settle a fork. With the false doubt gone, every doubt is real evidence. The doubt does travel with the promise, so a rival replays too.

## Wrong guesses

- A peer that was marked for the same era counted as a partner for as long as it answered. The search of endings found a zone that then stood still for good: one recorder had been told to go, its opener had given up, and the two others waited
  beside a recorder that said it was served. A marked peer now counts only until 2.1 s after the recorder has opened.
- A closed recorder believed any open peer that said it was served. A faulty peer that claimed a later era then kept it out for good. It now believes neither peer while they name different eras.
- I expected a returning recorder that had missed an era to be closed. After 5 s away it is starting instead, since it hears of its write-off first. The search has a third beginning for the short absence.

## Checks

| Check | Covers |
|---|---|
| `quorum`, `linked::returns` | 81 orders of a heal over four kinds of traffic, from three beginnings, with the site standing still from four rounds, or from each of 140 with `--ignored`. An opener stands still after each of its first 14 rounds. Each new rule is taken out once. |
| `sim`, `returns` | Real controllers with standbys at three sites. Each node's cells and messages heal at random times within 5 s, and on odd seeds every recorder stalls too. |

A model that had not written these changes read them, and the replaced tests.

## What else a return costs

These runs had 80 controllers of a line in two zones, on eight hosts in network namespaces, with four cores and one shared disk. A site with 24 homes was cut off for 25 s. A gap is the longest in any of five streams.

| Links | Calm, ms | The 12 s after the heal, ms | While the homes took their leads back, ms |
|---|---|---|---|
| Unlimited, three runs | 50, 45, 100 | 50, 50, 60 | 376, under 70, 60 |
| 20 Mbit/s out of each serving recorder's host | 30 | 115 | |
| 12 Mbit/s | 35 | 315 | |

The second run had gaps of up to 575 ms before any home asked, and a bare loop of fsyncs beside it stalled at the same times and for as long. So the cause was the shared machine. The first run had no such probe, so the cause of its 376 ms is not known. All five streams had that gap alike.
At 12 Mbit/s the probe stalled for up to 121 ms.

**A stale suspicion.** A recorder that is cut off suspects every leader. Its last echo arrived at the heal, and stood until its start was over. One serving recorder that missed a leader's beats for 100 ms then deposed it, which
the simulator showed. A suspicion now counts only from a start that has not been written off or followed by another.

**Going home** already waits while a gap would cost one of the leader's own lamps, and while the home's host is strained. It left no gap beyond calm running in the two runs with a probe, so it was not changed. A rule that waits for a second of even
ticks was rejected on paper: one disturbance would restart the wait of all its neighbours, and they would then go home together. A controller with no lamps of its own, such as a centre, still goes home whatever that costs its neighbours' lamps.

**Catching up** fills the serving recorders' links, and receipts wait behind it. This is unfinished. The last option below is in commit `d9bdfc24`, and is not in the product.

| Option | Verdict |
|---|---|
| Smaller replies of a fixed size | At 40 ms round trips, 32 KiB a reply is less than a large zone writes, so the recorder would never catch up. |
| The asker sizes its requests by their delay | A reply's time includes two steps and their fsyncs, so a slow disk would look like a full link. |
| A peer gives twice the entries that it has taken since its last reply | It needs no estimate, it scales with the zone, and the gap always closes. A zone that stands still for 150 ms gets full speed, since it may be waiting for that recorder. |

That pace is too slow for three tests in `quorum`'s `tests/recorder.rs`, which fill a disk beside a running zone within a limit. They were not changed. Its gain is unknown: in both timed runs the machine itself stalled for 200 ms
every 1.6 s, and a third was not healthy 24 s after the heal, for a cause that was not found. The next try should pace only while the host's medium finds its link late. Volumes are copied at full speed too.

## On full machines

At three sites, with no era opened, every stream still stood for 6 s after a return. We expected catching up to be the cause, and found no sign of that. Three one-core hosts ran `line` with 36 controllers, and one was cut off for 8 s. A real-time loop took a share of one or both others' cores.

| Load on the hosts that stay | Build | While the site is away: Hz, saved gap in ms | After its return | What the trace showed |
|---|---|---|---|---|
| 40% of both | Before | 48.3, 176 | 49.2, 224 | Catching up took a serving recorder about 50 ms, once. |
| 58% of both | Before | 46.5, 278 | 48.0, 313 | |
| 66% of both, and an ordinary busy loop | Before | 25.5, 878 | 32.4, 785 | The returning recorder was starting for 5 s. |
| 66% of one, and twelve such loops | Before | 24.3, 1,305 | 47.5, 245 | **That host's recorder had no priority from the third second on, and got 5 ms a second.** |
| The same | With the loan, rarer steps and the flat engine | 39.0, 440 | 48.3, 136 | It kept its priority, and its other threads got three times as much. |
| The same | With all that, and hosts that rest | 48.6, 212 | 49.6, 97 | |

These are single runs, and no two builds differ by the loan alone.

A full host starves its ordinary threads, which did two things. Its sealer made no checkpoint, so after 22 MiB of journal the recorder [gave up its own priority](memory-in-a-burst.md#a-sealer-with-no-core). Even a small zone writes that much padding in 27 s.
And its thread for HTTP answered late, while a returning recorder needs two answers from both peers. So the zone depended on a recorder that hardly ran, until the third had started.

That fits the real stop, whose full machines held recorders of the stalled zones, but the longest gap here was 1.3 s and not 6. A [spinning channel](spinning-channels.md) may have added to it. The [loan of a priority](memory-in-a-burst.md#a-loan-of-the-priority) mends both faults.
The pace of `d9bdfc24` would have slowed the very recorder that the zone was waiting for, so it stays out. Narrow links still lack one.

**A late report restarted every replay.** A replay is named by its recorders, and a third disk that tied with the chosen one took its place. A recorder that has begun now stays. A late disk with a longer log still restarts them, since the logs to replay have changed.
