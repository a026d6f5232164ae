# W18: lamps fall at a change, and calm running has needless takeovers

Known before, as K35 and K36. We looked for a defect behind them, and found none. It is open, as a matter of speed.

We changed a model on three controllers five times, with a driver for each instance, on a machine with a load of 130 to 190.

| | Gaps, ms | Age of the next value, ms | Falls | Takeovers in 35 s |
|---|---|---|---|---|
| No standbys | 303 to 480 | 87 to 170 | 4 | |
| Standbys | 309 to 414 | 89 to 113 | 2 | 0 |

So standbys make no difference here. Both of their falls were at the gaps of over 400 ms, where a gap and an age add up to the limit of 500. The gaps of [the large railways](../figures-of-0.4.md) are 0.7 to
1.2 s, and so every change drops their lamps unless `--max-age-ms` covers it. The guide now says that. To keep a lamp lit through a change would break the limit.

By our reading, a leader with sound drivers is replaced only after two recorders have had 50 to 130 ms of silence, and a standby has answered. Small machines do stand still for that long, and no detector can tell that from a death.
We did not run those machines again.
