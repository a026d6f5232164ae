# Checking 0.3.0's promises from outside

## Problem

`verify` and `chaos` share a front end, and their authors' idea of what can go wrong, with the runtime. So the promises were
listed again from the manual alone, and checked by a recorder and an oracle in Python that share no code with the product. They
were throwaway programs. Each fault that they found in the product has a test.

## Method

The model makes every mistake show, and is simple enough to compute by hand. Controller `i` has these:

| Signal | What it is | What it shows |
|---|---|---|
| `s` | an input that follows `set`; no value is sent twice | at which tick, and how often, each request was latched |
| `f` | a driver's input, which is the number of its scan | when each latched reading was taken |
| `h` | a hash of the tick, `s`, `f`, its own past and four other controllers' `h`, one of them in the same tick | any stale, lost or repeated row, for ever after |
| `e`, `p` | another controller's `f`, in the same tick and through a `pre` | a value's true age, to compare with the stated one |

Each `change` alters a constant in the hash and may move every `h` and `s`. The load is a `watch` of all streams, one with a
cursor that is killed now and then, a client of `/v1/values` that resumes by its id, a `lockstep field` on each host, five senders
of `set` by command and by HTTP, `status` and `export`. A `replay` and a `backup` end the smaller runs.

The faults are kills, pauses and cuts of nodes, alone and in storms; kills and pauses of one, two or all hosts; wiped disks and
old ones; two or three hosts of a zone put back together; `replace`; `switch`; paused and killed drivers; and `change`, also with a
kill of the command, a node or a host in its middle. Some run during a storm. Runs had 8 to 36 controllers, or 640; standbys or none; and
were one `run`, or 3 to 16 hosts on loopback addresses. Some had `--no-shadows` or `--ride 64`.

| Promise | Check |
|---|---|
| Equal; changed | Every value that any client or driver got equals the oracle's on the exported inputs. The constant changes at the tick that `change` printed. |
| In order | No gap or repeat in a `watch` or over HTTP, no gap across a cursor's restarts, no hole in an export. A driver's ticks rise. |
| Durable; counted | The last export has all that was ever shown or counted. No count falls. |
| Sets | Confirmed: latched once, at its tick. Refused: never. Unconfirmed: at most once, and not after one that was sent later. No other change. |
| Aged; fresh | No stated age, and no `until_ms`, makes a reading younger than the end of its write. No lamp gets a value over the limit. |
| Stall, never guess; named | Runs without standbys end with a controller held down. No saved value needs an input that is not committed, and `status` names it. |
| Take over | With a host dead or paused, every stream gains 30 ticks. |
| Resume | After each fault every node is up and every stream moves, with no help. |
| One history | A restore of several hosts goes on with all saved values, or names the hosts and goes on with their true disks. |

A record with one value changed and one line removed failed on both.

## Results

| | All judged runs | The last, on `17dadca` |
|---|---|---|
| Runs | 38 | 7 |
| Rounds of faults | 1,635 | 247 |
| Kills, pauses and cuts of single nodes in them | 3,627 | 591 |
| Disks wiped or put back | 264 | 37 |
| Changes of model | 246 | 33 |
| Saved values | 30,901,396 | 8,886,733 |
| Values that clients and drivers got | 48,234,436 | 12,085,504 |
| Ages | 26,101,097 | 5,815,894 |
| `set`s | 230,369 | 33,629 |
| Of those, not confirmed | 3,949 | 651 |

No client or driver got a wrong value, nothing saved was lost, and no `set` was latched twice, late or against its answer. One count
fell by one tick for a second, while its zone had no quorum, which the manual then allowed ([since fixed](bugs/a5-counts-fall.md)).
Four faults were found and fixed. All but the second need a `change`, whose tests had seldom met another feature.

| Fault | How it showed | Fix |
|---|---|---|
| **An old reading passed for new at a change.** A value that read another controller through a `pre` took its first row from the carried state, which was dated like a constant. A lamp could get a stale green for up to `--max-age-ms`. | ages up to 1.9 s too low, at each change's first tick | Such a row's age is unknown. |
| **Scans that waited in the pipe before `lockstep field` began counted as new.** It may wait minutes for a first plan. | ages up to 13 ms too low after a driver's start | They count as expired. |
| **A disk from before a change was taken for another run's.** Its recorder stayed down, the next restart stalled the zone for good, and a stopped run could not be read. A host exited 2. | two runs stuck | It is set aside and repaired. |
| A `watch` that began just before a run resumed waited in silence for it to stop. After a change it called the earlier ticks pruned. | exit 2, and a `failed` event | It follows the run. |

[The comparison with libraries and Linux](assumptions.md#the-field-ages-and-encryption) found two more.

### Faults that are not covered

| Tried | What happened, as the manual says |
|---|---|
| Two disks of a zone lost | `run` and `export` exit 1. Nothing begins at tick 0. |
| Three old disks, with the hosts' notes; so also a false fsync | Both exit 1. One true disk brings everything back. |
| The whole run put back | It goes on. A cursor is told, both before and after the run has passed it. A disk of the other history is then repaired. |
| Readings that come and go in a stall | The safe one is latched, and the others are missed. |

Not tried: hosts rolled back with their memory, a backup with an uncommitted input, a node that lies, and damage that passes a
checksum. Nor real machines, a power cut, Modbus under faults, or the promises on pace, lead and speed.

### What earlier releases wrote

The binary of `17da6a6` made a run, a pruned run and a deployment of 30 controllers. All came forward as the changelog says, with
every value. So did the runs that `d059d9e` recorded in store format 2. The runs' later ticks equal the *release's* reference.

The release's examples in the README and its guides to deployment, streams and HTTP work, though not tried for systemd and packages. No flag has gone, nor any
field of `plan`, `status`, `why`, the summary, the map, a frame or the metrics. These differ:

- `prune` refuses a release's run until it has been brought forward. The changelog now says so.
- The supervisor's `/v1/health` has lost `awaits` and `is_cleared`, with their mechanism.
- A replaced machine that still runs ends after about 3 s, where that took under 1. Its neighbours refuse it at once.

## Tests that became less strict

These are the ones whose subject still exists. The other deleted tests went with floors, creeping or a shared key, or have a
successor that is as strict.

| Test | Then | Now |
|---|---|---|
| Upstream keeps four fifths far along a line of 320 | every second | Deleted. The manual admits about 75% there. |
| The same after a stall, on each kind | 96 controllers, windows of 1 s, from the stall's start | 40 controllers, windows of 2 s, from each stream's resumption; but every stream, and three lengths of stall |
| A restart keeps the lead of an earlier outage | no gap over 250 ms in any stream | 160 ms, in one stream |
| A writer that holds what the disks have lost | puts it back | stops the zone until a true disk is back |
| Old disks in the model check | merges end in any order | the era opens in step before the search; seeded scripts try other orders |
| A host does not grow with the cluster | under 10% from 7 hosts to 40 | 500 bytes for each further address |
| The largest message fits | 8,000 logs | 1,000, and a report's summaries are left out. A zone has at most 660. |
| Released bundles | resume as they are | come forward with `bundle --from` |

## Still weak

- `change` holds a region that is ahead until the others reach its tick, and its warning counts that at 50 Hz. Beside a region at 20 Hz,
  one stream was told 28 s and stood for 74 s. It went on standing after a host's restart had doomed the change.
- Under load one reading was latched for up to 9 ticks in a row: the lease's five, and the four that a sensor may have earned.
