# Takeovers of real processes

## Problem

The gap at a takeover had mostly been simulated. On real machines, cutting off a site from `line` left a saved gap of 331 ms and a lamp gap of 375. Cutting off a data centre from a quarter of a country left saved gaps of 981, 3,359 and 490 ms
in three rentals. Leads also moved in calm running. We traced each new leader's triggers, in the simulator and in real processes, to see where the time goes.

## The longest gaps on one machine were false

When we killed data centres of a country of 320 controllers, saved gaps of 4.4, 5.5 and 5.6 s appeared in three runs. We took them for a deadlock, and read the elections, routes and audits in vain. In one of those runs, no lamp had
waited for over 220 ms in that time. The restarted recorder had [dated values by its catch-up](bugs/n-catch-up-times-after-a-cut.md). The 3,359 ms may have had the same cause, which we cannot check.

## Where the time goes

| Case | Finding |
|---|---|
| `line` at three sites, simulated | The last standby starts 150 ms after the cut, of which 128 are the time-out. A neighbour's rows take one more trigger, and the commit takes 20 ms. Only a shorter time-out or a hot standby would save much. |
| An interlocking, simulated | It needed about 28 rows from each field controller, and some cells held only 16. The second round trip took 85 ms. |
| An interlocking, real | Its first three triggers took 26, 15 and 9 ms of CPU, where later ones took 4. In a profile, that time was the replay, and hardly any went into building the engine. |
| Lamps, real | They waited 12 to 38 ms longer than the saved streams at a death, and 5 to 35 ms longer at a switch. |

## Changes

| Change | What it gained by itself |
|---|---|
| **The first trigger's values keep their ages.** The engine dropped them, since no driver had asked it yet. | Over twelve simulated switches of `line`, the mean lamp gap went from 85 to 65 ms on one machine, and from 121 to 107 at three sites. At twelve cuts it went from 206 to 198. Deaths on one machine gained nothing. |
| **A promise counts as an echo** for the driver's lease. After a long time-out, a driver dropped the first value, because it did not yet know that its instance led. | Not timed apart. The simulator's drivers take any value with an age. |
| **A standby's punctuality counts only after 5 s**, and not for ten minutes after it was a late leader. | Not timed. Twice in one run, a busy interlocking lost its lead about half a second after its standby's host had started. We infer that this rule was the cause. |
| **A zone whose takeovers keep proving needless gives its late leaders longer.** | In a test of the log, ten stalls of 160 ms no longer all move the lead. On a machine with several times its cores' load, 640 controllers had changed hands 50 to 140 times a second. We did not repeat that run. |

The first version of the last rule gave every leader of the zone longer. A few bad field machines would then have added 200 ms to the loss of a data centre. Now only a leader's own lateness counts.

## One idle machine

`lockstep-bench` ran release builds on 32 cores, before and after these changes, in turn, with three seeds. The later build still had the paging that is rejected below. Every value equalled the reference, and no lamp fell. Each cell has the median and the worst, in ms.

| | Saved gap before | After | Lamp gap before | After |
|---|---|---|---|---|
| `line`, 640 controllers on 16 hosts: nine deaths | 115, 123 | 111, 120 | 141, 158 | 141, 157 |
| The nine switches home | 65, 70 | 65, 80 | 89, 105 | 65, 70 |
| `country`, 640 controllers: three deaths of a data centre | 265, 265 | 225, 240 | 262, 290 | 242, 249 |

The aim for a death was 110 and 150. The saved streams nearly meet it, and the lamps do not. The slowest lamp's leader probably dies between a beat and that beat's commit, so its last value is a tick older than its last beat.
The country had no network delay here, and one run before the changes gave 185 ms, so its gain is not proved. Saved gaps of 535 and 1,861 ms as that data centre returned were false, since these builds had only one of the two fixes for times.

## Rejected

| Option | Why |
|---|---|
| Let a new leader make one row before its readers have opened their windows (branch `rejected/first-row-without-window`). | Over twelve simulated cuts, the mean saved gap went from 180 to 175 ms, and the lamp gap from 198 to 197. It also breaks the bound on a buffer's lead. |
| Page through a backlog without waiting for acknowledgements, with each page shown at two triggers (branch `rejected/paged-backlog`). | In one simulated cut of a quarter country, the saved gap was 265 ms, against 268 to 292 in three cuts without it. With 20 reals over a round trip of 80 ms and a snapshot every 60 ticks, the mean of ten gaps went from 582 to 550 ms, but one went from 809 to 909. We infer that pages turn too early: a mirror holds only a window of rows, and cannot take more while its reader waits for another mirror. More cells for a backlog would avoid that. |
| Build the engine while standing by. | Not built, since the profile showed little to gain. |
| Let an alerted standby replay the settled log, and show its rows to neighbours that are alerted too. | Not built. It would save a trigger, but those rows would need ages before any promise has vouched for the standby's clock. |
| A shorter time-out on small machines. | Not built. Their networks fall silent for 130 to 520 ms now and then, so it would trade gap for more needless takeovers. |

## Wrong guesses

- **That the rate stayed low after a cut because routes are planned for the homes.** In the simulator a quarter country ran at 46 Hz without a data centre and at 46 to 47 before. On real machines it ran no slower after the cut than before it.
- **That a recorder's fetch from a dead peer delays the start.** No new leader needed a commit before its start at a death or a cut. Only switches did.
- **That clients drop lamps.** It is not shown either way. The run with clients had a network silent for 192 ms and a takeover, and runs without clients had those, and falls, too.
