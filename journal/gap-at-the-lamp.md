# The gap at the lamp

## Problem

On an idle machine, a host's death left a gap of 200 ms in the saved streams and of 315 ms at the lamps. A lamp takes no value of unknown age.

`small-machines`' example `deployment` now prints when each step is reached. These figures are simulated, for 160 controllers on four quiet hosts of four cores, 0.1 ms apart. They are
ms after the death, for the median lamp and the last, over three deaths each on `line` and `junctions`.

| Step | Before | After | Floor, argued |
|---|---|---|---|
| Detection: the standby has seen two alerts | 36 to 42, 58 | the same | a beat's gap and a trigger |
| Election and fetch: it has the promises and the log | 56 to 62, 78 | the same | one more trigger |
| Neighbours' rows and replay: it makes a new tick | 86 to 99, 128 | 74 to 83, 116 | one more trigger, or none if it were hot |
| First commit | 94 to 103, 134 | 81 to 89, 122 | 6 ms more |
| First known age, at the lamp | 122 to 172, 196 | 106 to 114, 150 | nothing more |

## Changes

Each cell has the longest gap at three deaths, in ms: at the lamps, and then in the saved streams. All runs have seed 1.

| Change | `line` | `junctions` |
|---|---|---|
| None | 160, 192, 208; 131, 135, 149 | 196, 222, 212; 143, 151, 139 |
| A alone: the log dates its rows | 160, 196, 200; 131, 136, 129 | 196, 220, 212; 143, 151, 135 |
| B alone: ages follow the rows that left without | 160, 188, 188; 131, 136, 129 | 172, 204, 192; 143, 131, 131 |
| C alone: a replaying reader opens its windows | 184, 196, 192; 123, 115, 129 | 172, 230, 220; 120, 119, 117 |
| All three | 144, 154, 160; 123, 115, 127 | 136, 148, 160; 120, 115, 115 |

A and B gain little apart, since one row of unknown age spoils a value. C gains up to a trigger in the saved streams.

With 120 controllers on twelve rented one-core machines at three sites, the gaps at the lamps were these, for two deaths and then two sites cut off. The stalls
fall differently in each run, and one of the dead hosts differs, so single figures say little.

| | `line` | `junctions` |
|---|---|---|
| Before | 316, 392; 476, 564 | 462, 364; 496, 574 |
| All three | 244, 214; 622, 412 | 274, 332; 326, 384 |

Lamps still fell there, also on `line`. The 622 came with a gap of 598 ms in the saved streams, whose cause we did not find. After a cut, new leaders on `line` waited over 100 ms
between their start and their first tick. We suspect relays in the lost site. Detection took 70 to 216 ms, since those machines stall and the detector learns from that.

## Options that were not built

- **Hold rows back until their ages can be told.** It is simpler than B, but adds a trigger to the saved gap, and makes a link depend on the producer's recorders.
- **Let a standby inherit its leader's clock and echoes.** That needs no roll call, so it would remove the last trigger between the first commit and the lamp. But each row would cross
  the recorders' clocks three times, and we estimated that it would then seem 60 to 100 ms older.
- **Let an alerted standby read the log and show its rows.** Neighbours that die together would save a trigger. It is the next thing to try.

## Wrong guesses

- **That the cheap half of hot standbys was still to be built.** Invitations already are that. But their rows came with times on the dead leader's clock.
- **That only unknown ages need a second telling.** A cell that a neighbour had written at its boot gave a true echo that was as old as the run, and lamps got values of 3 to 20 s.
  Now any time that is 20 ms better replaces the last. The tables are from before that correction. They count such values as shown, so their gaps at the lamps may be too short.
- **That a recorder's clock is later than what its status answers.** It was read before the cells. It is now read after them.

## A leader in a crash loop

Each new boot counted as a sign of life, and each takeover doubled the time-out. Once the time-out was longer than the down time, the leader kept its lead: in one run it restarted 35 times, and its standby 3.
A longer down time would only move that limit. So the recorders now count a leader as gone at its second restart without a second of beats, and that takeover doubles nothing.
