# Outages from the recorders' hosts

## The problem

On 400 machines, beside an export, `events` took 37 s, left 84 hosts unheard, and printed 5,700 lines for four minutes. Its code had grown to 3,400 lines of reader, because three sources each told a part of an outage:

| Source | What it missed | What made up for it |
|---|---|---|
| The leader's own host | A leader that was dead, deposed or cut off | Rules for vacancies, for unrest, and for leaders that had been replaced |
| The recorders' hosts, only while a neighbour was silent | All else | Rules for echoes, and for joining its account with the leader's |
| [The saved times](outages-from-saved-times.md) | A wrong clock, a lone recorder, a stop of all hosts | Rules for which dates to believe. Every `events` also read the unsealed volume of each zone. |

## Options

Only the last was built. The others fail by argument.

| Option | Verdict |
|---|---|
| Store the diagnosis that `status` makes, as the design review proposed | A host has neither the plan's names nor the addresses of all hosts. `status` took 2.9 s at that size, so an outage of 2 s would be over before it had a cause. And 87 witnesses would each survey 400 hosts just when those are in trouble. |
| Only the saved times | `status` and the page would have no stalls, `--keep` drops them, and they are wall clocks. |
| Only the leaders' notes | That was the first design, in which outside testing found eight ways to miss an outage. |
| The recorders' hosts watch the saved counts all the time | Chosen. It is the promise's own definition of an outage. |

[We had rejected that](events-without-guesses.md) for its traffic in calm running. That was a wrong guess: a host asks only its own recorder, over loopback, for as long as all its streams move.

Looks are half a second apart, but the ticks gained since the last look date a start and an end to about two ticks. The leaders' hosts now note only waits for something other than a controller, so a stall that spreads over thousands of controllers takes a few lines for each zone.

What users lose: two faults that stop streams within 2 s of each other, and that end together, are one line that names both. A stall of 1 to 2 s may go unlisted. A freeze of every witness dates its stall only to half a second.

## Reading

| Cause of the 37 s, as we infer it from the code | Change |
|---|---|
| Every host sent all its pages, so the 87 keepers each sent their whole zone's, within 3 s or not at all. That fits the 84 that were unheard. | Hosts send an index first, and each page comes from one host. |
| Each zone's recorders bound and sent their unsealed volume. | That is read only for commands, and only if a note of one may be missing. |
| A dead host took 3 s. | It gets 0.5 s if a neighbour finds it silent. |
| 710,000 falls a minute were each a line, as far as the bells could name them. | A lamp has five dated falls, then one a minute, and a count every 10 s. |

## Measured

All are of the dev profile on three cores. The *storm* is made up after the country's four minutes: 5,000 lamps that fall 2.8 million times, 4,400 takeovers, and two stalls of 25,000 streams.

| Trial | Time | Lines |
|---|---|---|
| 100 live hosts, calm, which themselves took two thirds of the cores | 0.23, 0.40 and 0.33 s | 5 |
| The same with the storm in their logbooks, 17 MiB | 2.4, 2.8 and 2.0 s | 21, and 4,404 in JSON |
| The storm of 400 hosts, 19 MiB, from one disk | 1.12, 1.08 and 0.96 s | 18 |
| Eight hosts, two of them cut off | 0.06 s | |
| Eight hosts, with no quorum, after a change | 3.04 s, for it waits for the saved commands | |

400 live hosts gave no result within 130 s on those cores, and the release was not timed on these inputs. **So one second at 400 hosts is not shown.** The profile of the storm is flat: 11% compares names, 8% hashes them, and 8% copies.

On eight hosts in network namespaces, uneven heals, a slowed host and two changes listed no stall and opened no era, and the saved times of three streams had no gap over 0.4 s. Two real outages were listed with 8 s and 3 s, for saved gaps of 7.5 s and up to 2.8 s. That run had the unfinished changes below.

## Unfinished

- The review hoped for 3,000 lines fewer. With the tests, the late hosts and the eras, the folders of `events` have about 500 fewer.
- Volumes still list their lulls, which nothing reads now. Dropping them changes the stored bytes, so it waits for the next format of the store.
- A host that comes late to a change takes over the time of its last saved tick, however old, and so could vouch for a stall that never was. A fix is written, with a split of the reader and cheaper hashing, but its tests have not run.
- Substitutions that flap are not counted as falls are, and a year's logbook has not been timed.

## What failed

- The first witness took all ticks after a freeze for ticks since the thaw, and so ended the stall up to 0.5 s early. The test of a frozen machine caught it.
- It also took over the time of the last saved tick from the plan before, however old. A host that had been cut off through a change could then have vouched for a stall as long as its absence. We found that by argument, when a second reader asked what had become of the test of a late host.
