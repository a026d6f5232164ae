# Needless takeovers, and going home

## Problem

On 63 rented one-core machines, some leads moved about every two seconds of a calm run, and none ever came back. Hosts then led for two, and after a site's cut the railway stayed at 41 Hz.

`events` mostly said "out of touch", which is its word for any cause that it does not know. In one run, 15 of the first 16 moves came in a second in which that host's real-time timer was 10 to 57 ms late, and no process used clearly
more time than usual. Later probes found single machines' networks silent for 130 to 520 ms. No time-out that meets a gap of 250 ms outlasts those. So some takeovers will always be needless, and they must be undone.

## The time-out

A route's planned wait was added to the expected gap between beats. On small machines few beats then counted as late, so the detector learnt little and the time-out stayed short. Once it had learnt, the wait came on top of the cap.
A planned wait now counts as lateness from the start, and takes up to half of the cap. On real machines that lost up to 80% of their time, `junctions` then moved 3 to 40 leads in 20 s. `line` had moved 106 in 39 s before, on better machines. We have no runs of both on the same machines.

## Ways to go home

| Option | Fate |
|---|---|
| Never, as before | Every long stall leaves one more host with double load. |
| Only while the rate is low | Not built. Ages rise before the rate falls, and by then lamps fall anyway. |
| All of a host's leads at once | Neighbours that start together wait for each other. Simulated lamp gaps were 98 to 160 ms for most switches of 10 to 40 leads. |
| **One at a time, after 30 s and a probe** | Chosen. |

With 120 controllers on twelve simulated rented machines, the 40 leads of a site went home within about 15 s. These are spans of 5 s, and no lamp fell:

| | `junctions` | `line` |
|---|---|---|
| Longest lamp gap while away, ms | 64 to 82 | 68 to 104, and 186 at one needless takeover |
| The same while going home | 112 to 126 | 100 to 114 |
| Oldest lamp while away, and while going home, ms | 296, 370 | 234 without that takeover, 281 |
| Lowest rate while going home, Hz | 48.8 | 48.8 |

So a return is not free. The old leader's last entries are unsettled, and the new one must commit them before it starts. A start on an uncommitted log would save a trigger or two. We left that out, because snapshots, commands and
acknowledgements all count on a committed log.

At first only an instance that had resigned stayed away. A model-run trial showed two holes: `switch --away` on a host that led nothing, and a restart of the idle process. The supervisor now keeps a mark for each home.

## The gap

Each figure is the longest lamp gap and then the longest saved gap, in ms, simulated on quiet machines. Each row adds to the one before.

| `line`, 160 controllers on four hosts | Four deaths | Four switches |
|---|---|---|
| Before | 174, 152, 152, 148; 148, 124, 144, 136 | 120, 118, 126, 114; 88, 84, 87, 80 |
| Neighbours answer a guest on its own clock, and a resignation prepares for 60 ms | 174, 152, 160, 160; 148, 124, 141, 136 | 128, 108, 140, 108; 84, 84, 80, 64 |
| Promises count as a roll call | 174, 148, 152, 144; 148, 124, 142, 136 | 100, 94, 104, 84; 84, 84, 80, 64 |

| `line`, 120 controllers at three sites | Six cuts of a site |
|---|---|
| Before, with the short time-out | 172 to 190; 140 to 170 |
| The long time-out, and both changes above | 198 to 234; 171 to 213 |
| A recorder fetches a suspected leader's last entries at once | 184 to 218; 163 to 184 |

The guest's own clock gained nothing here by itself. It is kept because an invitation used to displace the leader's clock, so each false alert cost ages, and because the next row needs it.

**One machine still misses 110 ms.** The last standby starts 76 ms after a death. It then needs one trigger for a neighbour's rows, and often one more for a live neighbour's roll call. Only a standby that computes all along
would save both, and [that was rejected](warm-or-hot.md) for its cost.

## A large controller's replay

A country's largest interlocking took 10 ms a trigger on real machines, and went to its standby and back within 170 ms. It replays 20 ticks or more in one trigger, just after its first beats, so we infer that its replay outlasted the time-out.
A test of the log alone shows that flip. Such a controller now says that it may be replaying, and gets 800 ms. We first gave every new leader longer, which slowed the replacement of small leaders that die again, and broke three tests of the back-off.

## Wrong guesses

- That probes caused the flips. Those take seconds.
- That a recorder's real-time priority starved the network in long steps. Its time was level.
- That real-time priority itself silenced the machines' networks. They fell silent without it too.
