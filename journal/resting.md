# A full host rests, and every move of a lead heeds that

## The problem

[At three sites](stalls-at-three-sites.md) a few one-core machines lost 30 to 50% of their core, and were full. Their supervisors stood still for seconds, leads landed on them again and again, and a host that took guests filled up in turn.
On one machine, a railway with a quarter of the CPU that it needs made under 3 Hz.

## Method

Real processes ran `junctions` with standbys and drivers on four cores of a busy 32-core machine. In the *thief* trials each of four hosts had one core and its own network. A real-time process took a share of that core in slices of 1 to 8 ms.
Each figure is one run of 4 to 13 s, and every value equalled the reference. There was no tunnel and no delay, so real machines will differ.

## What says that a host is full

| Option | Why not |
|---|---|
| How late a controller wakes, as in the first prototype | At real-time priority it wakes on time while everything else starves. |
| No idle time in `/proc/stat` | An export or a compiler leaves none either, and delays no node. It also comes in steps of 10 ms. |
| A word that the supervisor keeps renewing | A paused supervisor would slow its railway. |
| **A thread of ordinary priority in the medium, and how long that waits for a core** | Chosen. It shares the lot of the supervisor and of the tunnel, with or without real-time priority. It took 0.03% of a rented core. |

The first three were only argued.

## What rest gains by itself

A thief took 70% of all four cores, beside 80 controllers that needed about 70%. The same binary ran with and without the canary.

| | Hz | Elections after a silence | Handovers | The longest wait of an ordinary process, ms |
|---|---|---|---|---|
| No rest | 8.2 | 133 | 106 | 1,451 |
| Controllers rest | 15.2 | 15 | 19 | 828 |

**Resting controllers alone did not free the supervisor.** At the last step they took 4.9% of the core for 16, but the medium, the recorder and the driver still took 10.8 for 22.4. So the medium and the recorder now rest too, and for three more steps.
With that and the cheaper ticks that landed meanwhile, 64 controllers that needed 35% of each core did this:

| Left by the thief | Hz | In proportion | Takeovers | The longest wait of an ordinary process, ms |
|---|---|---|---|---|
| 25% | 38.8 | 36 | 0 | 156 |
| 15% | 18.3 | 21 | 0 | 409 |
| All, in the first second and the next two | 41.0, 47.5 | | 0 | 4 |

With 82% of two cores stolen, `status` answered in 0.08 to 0.15 s, and the trial's hosts ended in time.

**Rest has a price when only one host is full.** With 60% of one core stolen from 80 controllers, the first version made 38.7 Hz, against 48.3 with no rest. Without rest the host's controllers starved, and their leads left at once.
A resting host stays sound enough to keep them. So being full is now itself a reason to leave. After 4 s, with a 75% thief and 64 controllers, that gave 41 Hz over the first ten. After 2 s, with a 70% thief and 96 controllers, it gave 48.5 Hz over the first four and then 49.6, with no fall.

## The first 100 ms

`overload_stops_every_stream` squeezes six hosts with 100 controllers onto one core. They need about three.

| | Hz while squeezed | Takeovers in the first 2 s | Hz in the 2 s after |
|---|---|---|---|
| Rest, announced by the leader's note | 16.5 | 47 | 44.5 |
| Also announced one step early, and heeded by a recorder on a strained host; cheaper ticks | 19.2, 20.5 | 0, 0 | 42.0, 45.5 |

A leader that starves cannot say so. But its recorders rank above it and have their own medium's word.

## Room

Nobody knows what a lead will cost on another host, so a host takes one for each 3% of a core that is idle beyond 12%, and is asked again 2 s later. That is about what a lead took at three sites.
A large controller is undercounted, and its new host then rests. In the last thief trial, 19 leads moved and then 5. The stay of two minutes and the rule for a lossy link are from `2a7372e0`.

A departure now needs 3 ms over twice the partner's usual strain, where it needed 1. The most overdue controller counts too, so that an interlocking which overruns on a server leaves it. Only a unit test shows that.

## Elections after a silence

These replay the recorded stalls of a bad rental on 63 simulated hosts, one run each. **The aim of a tenth is missed.**

| `junctions`, 20 s | Hz | Falls | Leaders deposed |
|---|---|---|---|
| No note of strain | 47.1 | 1,622 | 12 |
| A strained leader gets 468 ms | 47.5 | 1,595 | 11 |

Both rows have the longer time-outs after a takeover, so this shows no gain of those, and neither has the rule for strained recorders. Eleven of those leaders were one host's. We think that its first long stall caught it before it counted as strained, and that its note then waited in the same queue as its beats.

In a run of `line`, three of four such hosts had been 0.3 to 0.7 ms late just before. A mark of 0.25 ms would have covered those, and 26% of all hosts' time in place of 14%. We landed it in `40a27043`, and took it back in `8d88a5b0`:
one common stall of 30 ms reaches that mark, and a simulated death then left a gap of 618 ms. **A needless election costs about what its stall would have cost, and a late one drops lamps.** So a tenth of the elections and a gap of 200 ms at every death do not go together on such machines.
A host that is strained when it dies still leaves over 500 ms.

A lost site always has such hosts. So while several links fall silent together, no strain lengthens a time-out.

| `line`, a site is cut off | The last promise, ms | The longest saved gap, ms |
|---|---|---|
| Three links with faults are an outage. Most media found it after 200 to 350 ms. | 494 | 567 |
| Two links that are 25 ms overdue are | 360 | 423 |

The two runs were cut at different moments. No leader was deposed in the two seconds after either cut. The target of 300 ms is missed on these stalls, and we did not run quieter ones.

On a good rental at three sites, with all other changes of that day, two runs of `junctions` had 20 and 0 such elections, and 16 and 29 handovers. The release had 27 and 35, and 60 and 51. The supervisor took 17 us a controller-tick for 32.

## A large controller's replay

In `replay-starves-neighbours`, a controller that takes half a core is killed six times beside a small one. Each row is one run.

| | The small stream's longest gaps, ms | Hz |
|---|---|---|
| No rest | 320, 267, 221 | 50.0 |
| Rest | 567, 458, 380 | 47.3 |
| Rest, and a replay at the ordinary priority | 113, 75, 60 | 50.0 |

Rest made it worse, since a real-time replay starves the canary. We take the gaps without rest to be commits that waited for the kernel's workers. The case's limit of 100 ms is still missed by one gap.

## A cut between partners

`streams_go_on_while_the_link_between…` exceeded its 30 s on crowded cores. Reading gave a deadlock, which a unit test now shows. One end leaves, and a needless election splits the leads again. The other end then hands over its own, and both keep their homes away.
So a host now stays if it leads for homes that are kept away across that link. Four copies of the test side by side took 11 to 12 s. We did not catch the deadlock in a real run, so it may not be the only cause.

## The supervisor's own cost

Samples of a rented machine showed 0.54% of its core in threads that looked up every neighbour's name each second. Only silent neighbours are now looked up so often.
A calm steward no longer decodes its links, and polls send no TCP probes. With ten hosts on one machine, and with numeric addresses:

| A second | Before | After |
|---|---|---|
| CPU of all its threads, ms | 7.7 | 6.4 |
| Times that they ran | 128 | 85 |
| TCP segments to other hosts, from one host | 7.0 | 2.7 |

The two builds differ in other changes too. What is left is mostly the main thread's, which we did not profile. Each host still shakes hands with a random other every 4 s, on which the spread of a revocation depends.

## Open

- No test of real processes in CI makes a host full, since a real-time thief would disturb the tests beside it.
- Rest has not been tried without real-time priority, so `crowding.rs` is still there.
- A driver does not rest.
- The canary also waits behind other ordinary programs. Many of those could make real-time nodes rest in vain.
- In an outage a resting leader has only the time-out that its earlier rests have taught the recorders.
- One trial of 16 hosts on four cores did not begin, with the first version of rest. It began with the last, and we did not find the cause.
