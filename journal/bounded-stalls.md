# No host's stall may outlast a lamp

## The problem

[A lamp reaches its calm age plus the longest delay of any host that leads](where-the-age-goes.md). With calm ages of 235 to 290 ms, one host may hold the railway up for about 220 ms. Four things took longer:

- A strained host had a time-out of 468 ms, and so had one that had taken a lead in the last 5 s.
- A host that only *got* its datagrams late went on beating for 12 triggers, and then had its time-out. Two thirds of all delay is of that kind.
- A leader whose driver stalled waited for its lease of 100 ms, and then for its note to last 128 to 468 ms.
- A deliberate handover stopped its streams for two more triggers, or five at a round trip of 40 ms. The whole country had three handovers a second.

## Method

*Simulated* figures are of `small-machines`' example `takeovers`: 120 controllers on 12 quiet one-core hosts at three sites, with 0.1% loss. Each is one fault, unless a range is given. Other work changed the base between the runs, so only neighbouring columns compare.
*Real* figures are of `junctions` with 60 controllers on six hosts, which shared four cores of a busy machine. Each is one run. Every value equalled the reference in all of them. Times are in ms.

## Where a takeover's time goes

These are simulated, for `line`. Each cell has the median lamp and the last, after the fault.

| Step | A death, 10 ms round trip | A site, 10 | A site, 40 | A handover, 10 | The limit at 10, argued |
|---|---|---|---|---|---|
| The standby has two alerts | 78, 84 | 82, 92 | 108, 120 | 36, 52 | |
| It has a promise | 130, 142 | 126, 140 | 146, 156 | 134, 162 | the time-out |
| It has started | 134, 146 | 132, 150 | 168, 236 | 136, 162 | the same |
| It has made a new tick | 169, 184 | 181, 222 | 219, 266 | 134, 161 | a trigger more, for neighbours that start too |
| That is saved | 189, 206 | 196, 234 | 254, 298 | 146, 174 | 12 more |
| It is at the lamp | 194, 202 | 202, 244 | 274, 372 | 152, 182 | the same |
| The longest saved gap | 198 | 204 | 265 | 64 | 160, or calm running's 50 |

**The time-out is two thirds of a death's gap.** In a handover the old leader runs until about 100 ms. Ages rise by more than the gap, since the rows of the next second are overstated by 50 to 110 ms, and by 130 to 180 under stalls.

## What each change gains by itself

| Change | Case | Saved gap before | After |
|---|---|---|---|
| No strain lengthens the time-out, unless both hosts have it (`c12b43f0`) | Simulated: a site is cut off 2 s after a handover | 261, 329 | 184 to 202 |
| Beats say how late their commits are (`c12b43f0`) | Simulated: a host receives nothing for 400 ms | 388, 404 | 247 to 266 |
| No race if another host is on time (`44a4af3e`) | The same | 247 to 268 | 204, 212 |
| A relieved leader ends its log (`44a4af3e`) | Simulated: six handovers of ten leads, at 10 ms | 66 to 94 | 60 to 67, and once 86 |
| | The same at 40 ms | 88 to 142 | 87 to 108 |
| | The greatest age in those | 363 to 491 | 334 to 357 |
| A note counts after 48 ms (`3503a554`) | Real: a driver stops for 450 ms | 192 | 152 |

| Real: saved gap, and falls | `8dd3cbd9` | With the first four changes |
|---|---|---|
| A host stops for 150, 300 and 500 ms | 212, 200, 184; 0 | 198, 176, 176; 0 |
| A host that leads nothing stops for 500 ms | 64, no takeover | 58, no takeover |
| A host receives nothing for 400 ms | 442; 52 | 191; 0 |
| A host stops for 70 ms twice a second, and then for 450 | 512; 120 | 128; 0 |
| Ten leads are switched home, four times | 57 to 80 | 56 to 64 |
| A medium runs for 2 ms in 42: the first 8 s | 41.1 Hz; 159 | 41.9 and 43.3 Hz; 27 and 18 |
| A link loses 82%: the first 8 s | not run alone | 43.9 and 44.8 Hz; 63 and 0 |
| 80 controllers are squeezed onto one core | not run | 18.4 Hz, with 24 takeovers in the first 2 s |

In the fourth row, the steward had moved the leads before the long stop. A recorder that stopped for 450 ms moved no lead. The squeeze [had no takeovers](resting.md#the-first-100-ms) with the long time-outs, at about the same rate.

## What it costs

**On recorded stalls, which end within 274 ms, the shorter time-out gains nothing that we can show.** These are five seeds of `junctions` on 21 hosts, for 20 s under the release's load.

| | Falls | Leaders deposed |
|---|---|---|
| Before | 3, 13, 12, 1,717, 23 | 20, 0, 0, 11, 10 |
| `c12b43f0` | 99, 314, 45, 296, 1 | 30, 12, 20, 42, 10 |

An election costs its gap and the overstated ages, so it pays only for a stall that would have lasted about 100 ms longer. Rented machines have those, and the traces hardly do.
On a bad rental at three sites, `c12b43f0` had 12 and 43 elections in 45 s for 3, at the same rate, with saved gaps of 394 and 477 for 344. A host's cut left 328 ms there, and a site's 596. **So the targets of 200 and 300 ms are missed on such machines.** The later changes have not run there.

The whole country then ran on a good rental, at 47.5 Hz with 5,074 falls in a minute. Of those, 4,233 came from one needless election of an interlocking, which was deposed again 0.64 s later. So a large controller now has 208 ms,
and 800 for its first 2 s in place of 0.3. That adds 80 to 160 ms to its death's gap, a data centre's loss included. In that minute 157 leads also moved for a missing driver, and 24 at once filled their new host.
So a note again gets the learnt time-out, which is 128 ms on small machines, and gives up the 40 ms above. Many of those moves came with late commits on the same host, so this may save few of them. **Neither change has run on rented machines.**

## One judgement of strain

Three rules for gross, usual and full hosts became one sum: a host leaves once its excess over its partner has added up to the price of a handover. Readers wait for the stalls of every host that leads, so while both hosts lead, 1.25 times the partner's strain is enough. A relieved partner looks better than it is, and needs twice.
A price of 25 with a margin of 3 ms never left a host whose controllers stopped for 44 ms in 90, so they are 16 and 2. Only tests show this rule, and no comparison of falls. Links keep their own waits, since their two ends must take turns.

## What failed

| Option | Result |
|---|---|
| A time-out of 100 ms | Six seeds on 15 hosts had 335 falls for 393, and 206 leaders deposed for 124. Two seeds gained, and the rest did not. We kept 128. |
| Alerts that come 20 ms earlier | No gain at 10 ms, and between a gain of 35 ms and a loss of 16 at 40. |
| A recorder elects between one entry's settling and the next (`0d3ccd82`) | No gain. The next promiser mostly has one more entry, and the longer log is adopted. |
| A standby hears its neighbours' clocks, so that its promises are their roll call (`0d3ccd82`) | No gain beyond the noise. |
| No doubt in a roll call, as an unsafe trial | Ages after a takeover fell by 35 to 75 ms. Fresh slips and the bridge are the rest. We found no safe way to get that. |

## Wrong guesses

- That a log was settled when its last beat arrived. The entry that comes with the beat is taken later in that step, so one handover in four still needed a commit.
- That a leader with no room in its log makes nothing. Its stages went on, and after a failed election it logged their rows in one burst. The simulator's check of the pace found that.
- That a steward which wakes from a stall knows who leads. It gave up leads that had long been elected away, and kept its homes away for two minutes.

## What stands in the way

- At three sites, the same few hosts that lose half their core led again and again. Their partners were as bad, or had room for one or two leads, or were cut off. Only a third place for a lead would help those.
- The time-out is a constant that suits the default age limit. It does not follow `--max-age-ms` or the planned age.
- At a round trip of 40 ms, a handover still adds about 130 ms to ages, of which the gap is 35.
- A leader that is replaced for its lateness or its note does not end its log, so its successor often needs a commit.
