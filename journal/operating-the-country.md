# Operating the country

## The problem

On 400 rented machines, `8dd3cbd9` took 1.0 to 1.8 s for `status`, 1.0 for `why` and 1.1 for `events`. With a data centre cut off, they took 1.9, 2.4 and 1.4 s.
`status` then blamed a slow link, and had a line for each silent host. `events` printed 92 lines, in which the cut could hardly be found.

## How to time 400 hosts on four cores

| Option | Verdict |
|---|---|
| 5,000 real controllers at a long period | It needs about 13,000 process ids, of the 32,768 that the shared machine has. Not tried. |
| 400 real hosts, of which 396 are spares | Tried, and useless. Each spare has a real-time medium, so 60 hosts take 1.4 cores. With 400, `status` got no processor for 27 s. |
| One process that answers for all, `1d91acbf` | Chosen. TLS, the guard and the messages are real, with round trips of 8 and 40 ms. The reports are made up, and the logbooks are those of the rented run. |

The mock has two cores and the command two others, in the dev profile. A script rewrote the logbooks' falls as the new hosts would write them. The mock has no loss and no stalls, and its hosts answer at once.
It gave the old code about the times that the real machines did.

## Where the time went

With empty logbooks, the old `status` took 0.6 s, and no function had over 4% of its samples. We had expected work that grows with the square of the size, and found none that mattered.
The logbooks made the rest: 25 MB after two minutes, of which 20 MB were falls. A survey got each host's latest observations from that host, and again from each of its keepers.

The limit is about 0.2 s: three round trips of 40 ms, and 487 handshakes of about 0.3 ms on two cores.

| Seconds, three runs each | Before | Step 1, `cbfed9b2` | Step 2, `81d2e2cb` |
|---|---|---|---|
| `status` | 1.44, 1.53, 1.57 | 0.75, 0.82, 0.84 | 0.59, 0.64, 0.69 |
| `status`, a data centre cut off | 1.88, 1.98, 2.09 | 1.02, 1.05, 1.13 | 0.86, 0.88, 0.90 |
| `events` | 1.43, 1.49, 1.52 | 0.88, 0.94, 1.07 | 0.59, 0.64, 0.65 |
| `events`, cut off | 1.80, 1.88, 1.92 | 1.24, 1.26, 1.47 | **1.04, 1.15, 1.18** |
| `why`, and cut off | | | 0.60 to 0.64, and 0.89 to **1.02** |
| Lines of `events` | 87 | 115 | 32 |

The columns were not timed in turn, and the machine was shared, so differences of 0.1 s mean little. The changes within a step were not timed apart.

| Step | Change |
|---|---|
| 1 | A look's falls are one fact, which leaves 10 MB. A first survey shares 8,192 observations of each sort among all hosts. |
| 1 | Counts are agreed one zone at a time. The round that confirms them also shows which streams move, which saves a round. |
| 1 | No reader waits for a host's disk. We take that wait to be why 84 hosts were unheard beside an export, but have not shown it. |
| 2 | A host that its neighbours do not hear gets a shorter wait. The model is read beside the other files, or beside the questions. |

A console on the same mock gave a frame in 0.3 to 0.5 s, the map in 0.66 s and a page of events in 0.5 to 1.0 s. `/v1/status` took 1.5 s for its 5 MB.
`set` was not timed at this size. It asks at most five hosts, and loading the bundle takes 0.09 s.

With a silent host, `events` waited half a second before it fetched any page. It now fetches during that wait, which should save 0.2 s and has not been timed. The rest of the profile is flat, and a third of it is the kernel's.

## On 400 rented machines

`851b4cb5` has both steps. Each figure is one call, on a rental that stalled much less than the first, so part of the gain may be the machines'.

| Seconds | `status` | `why` | `events` |
|---|---|---|---|
| Calm | 0.83, 0.93 | 0.87 | 1.00 |
| A data centre cut off | 0.88, 0.93 | 0.88 | **1.17** |
| Beside a full export | 0.92, **3.10** | **1.92** | **1.78** |

No host was unheard beside the export, and no quorum was called lost. We have not found whether the client or the recorders were slow then. Supervisors took 9.3 us a controller-tick, for 17.8 before.

The cut took 2.5 s to reach all machines, and its line of silences named 80 hosts, of which 20 were lost. We take it that hosts which still heard their keepers accused the others. A fall was put down to one of those.

## One story

| Option | Lines for the rented run |
|---|---|
| Bursts of one kind and cause, with their first three | 87 |
| Incidents, with a line for each kind and cause | 115, since small groups stayed whole |
| Incidents, with a line for each kind, and the ends of outages as their marks too | 32, of which the cut and its return are 9 |

Only grave events make an incident. On machines that stall, something is late in every 15 s, so a chain of all events would never end.

A host that is cut off accuses all its neighbours. Counting accusers does not find the lost side, since 94 lineside hosts outnumber the servers that they miss. So a host says whether it misses most of its keepers.

## Causes of falls

The latest part in the whole railway was named, which was mostly a host that is always late. Such a part now counts an eighth, and a host whose lamps fall notes its own latest neighbour or link, however small the delay.
A takeover or a change is named too. This shows what coincided, and proves no cause. 

## Wrong answers

| Answer | Cause | Now |
|---|---|---|
| A lost quorum | Two recorders that were slow to answer a client counted as away. | The controllers' word on their commits decides. |
| A stall at a change | A witness counted ticks only from its first look at the new plan. One that was left out took the old plan's end for a stall. | It counts from the plan's first ticks, and the reader ends the old plan with its first host. Both causes are by reading, with unit tests. |
| A gap after a repair | The returning machine set its logbook aside. | Its new host takes that in. The gap is true while the machine is away. |
| A stall put down to the wrong fault | A blind witness dated it 718 ms before the silence, and the window was 700. A test failed by that in 3 of 7 runs under load. | A leader's own host may fall silent up to 1.2 s later. |
| Retries of a `set` empty the live list | It no longer shows, and has a test. | |

Afterwards, 16 changes on three hosts each had one host frozen or killed, which came back at a random time. No stall and no gap was listed, the longest saved gap was 595 ms, and every value equalled the reference.
We did not run that trial on the earlier code, so it may miss the moment that showed the false stall.

Still open: a starved supervisor's last look may be a second before a freeze, and the stall is dated from there. `a_machine_that_stood_still_with_its_supervisor_has_a_stall_for_that_time` failed so in 3 of 16 copies that ran at once on four cores.

## Supervisors and the checker

A calm supervisor takes 6.6 ms a second in a railway of 60 controllers, both before and after these changes, and took 7.0 on the rented lineside hosts. So that cost does not grow with the country.
Most of it is wake-ups: 20 a second for the steward, and 5 with an fsync for the note of what is committed, which is 29%. We kept that note's period, since it is what finds old disks.

The data centres' supervisors took 28 ms a second, as keepers of all those falls. A keeper now takes fewer lines, on a connection that it keeps, and no longer checks a whole page to add one. That gain has not been measured by itself.

The rented run's checker took under a core on average, and paused between rounds, so it keeps up. But a seconder needs about 17 s for a minute's ticks, and the other two checkers started after 25 s, with three cores each.
That patience and the seconder's now grow with the zones. The second rental's calm time had almost no seconding, so it does not show the gain.

## The size of the code

The design review hoped that `events` could lose 3,000 lines. It has gained about 500, with `--follow`, alarms and incidents. The review's design [fails by argument](outages-from-the-recorders-hosts.md#options),
and the tests on real processes need nearly every part of the reader: places under earlier plans, a leader's own faults before others, and commands from the saved inputs. We found no cut that keeps the promise.

`unless_at_end` is gone. A file of an earlier format may end before its last field, and any other error is now reported. That is one rule by format, and not a type for each version.
The checks of plans that 0.4.0 made stay, since such a plan may still run, and deleting them would need a new refusal.
