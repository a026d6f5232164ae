# The gap at a change

## Problem

At 640 controllers with standbys and drivers, a change stopped every stream for about 670 ms, and all 640 lamps fell each time. The aim was 200 ms, with no fall and no substitute in 100 changes.
**That aim is missed.** The gap is now about 345 ms, and lamps still fall at some changes.

All figures are from `lockstep-bench run junctions --changes N`, in release builds, with 16 hosts on one otherwise idle machine of 32 cores (AMD EPYC). The railway alone uses half of those cores.

## What each step gained

The first two rows were run alternately. The last two were run later on other machines of the same kind, with trace points. The parts of a step were not measured apart, except as the next table shows them.

| Step | Changes | Saved gap in ms: median, range | Changes at which lamps fell | Substitutes in each run |
|---|---|---|---|---|
| Before | 9 | 665, 598 to 725 | 9 | 1,164 to 1,189 |
| A: earlier plans staged ahead, hosts primed during the decision, all nodes loaded ahead, old controllers suspended | 9 | 382, 359 to 459 | 5 | 0, 0, 7 |
| B: no copies of programs, connections opened ahead, recorders woken by messages, the takeover read back during Keep | 6 | 356, 328 to 420 | 2 | 0, 0, 21 |
| C: leaders let go before recorders, no copies of starts, the longest time-out for a new plan's leaders | 9 | 342, 310 to 388 | 2 | 0, 0, 0 |

Both falls of step C were in one run, in which the machine's processors waited 18 s in all for their host, against 1 to 2 s in the other runs. Its other six changes took 310 to 346 ms.

Three later runs of three changes, without trace points and with other work merged, gave a median of 348 ms and a range of 286 to 463. Lamps fell at two changes, 489 and 36 of them. The runs had 6, 0 and 10 substitutes, whose
cause we have not found, and up to 69 takeovers at a change. Their processors waited 10, 1 and 5 s for their host.

No run of 100 changes has been made. The test `changes_under_traffic_drop_no_lamp_of_a_device_that_answers_in_20_ms` has no result either: three changes did not end within the 58 s that we gave each of its three runs.

## Where the time goes

The branch `gap-at-a-change-traced` has the trace points. Each figure is in ms after the first controller has fired its last tick, for the last process to get there, in the median run of three.

| Point | After A | After B | After C |
|---|---|---|---|
| Every controller has fired its last tick | 26 | 44 | 31 |
| `change` sees that all is saved | 57 | 70 | 59 |
| The state is carried, packed and signed | 146 | 127 | 122 |
| The keepers have it, and the ending is proposed | 172 | 157 | 155 |
| It is decided | 217 | 194 | 187 |
| The files are renamed, and the old recorders have ended | 322 | 258 | 248 |
| The new recorders serve | 368 | 282 | 297 |
| The leaders have their logs | 391 | 337 | 324 |

No part is now much over 60 ms, and each waits for the part before it. We estimate the floor of this order at 230 ms. To reach 200, the new recorders and media must serve before the hold, on ports and stores of their own, so that
only the state is left to hand over. That would take the last 140 ms out of the gap. It has not been built, since a host's disks and ports belong to one plan at a time in every rule about disks that are put back.

## Still open

- A lamp's gap is 40 to 80 ms longer than the saved gap, and lamps fall from a lamp gap of about 430 ms. So there is under 50 ms of slack.
- Most changes cause a few needless takeovers, and one caused 83. Those of step C all came 2 to 4 s *before* the gap, about when the hosts start 1,300 processes and the recorders seal. We have not separated those two.
- A change while a home's host is dead waits about 280 ms more, until the standby is elected.

## Wrong guesses

- **That waking 640 new controllers was the cost of the switch.** Step B let them go later for that reason. Each needs only 0.6 ms of CPU, and they then asked for their logs a trigger late, so step C undid it.
- **That the takeovers came from the new plan's start.** Step C gave its leaders the longest time-out before we had dated the takeovers. We do not know whether that part gains anything.
