# Slips and roll calls: ages after early and short freezes

## Problem

[Two kinds of freeze](bugs/w14-ages-after-a-frozen-clock.md) left ages too low, and each had a failing test. A short freeze was added to ages for 2 s and then forgotten. A freeze was not noticed within
the first five samples of another clock.

We had called the second "a freeze at the very start". A random test of freezes among stalls and restarts showed that it is far wider: *any* restart of a reader or recorder begins five new samples. Over half
of its 150 seeds gave an age that was too low.

## Short freezes

| Option | Result |
|---|---|
| Add each gain to the node's clock | Argued: a quicker sample makes one clock jump, which its neighbour sees as a gain, and so on for ever. |
| Shift every stored time when a gain is seen | Argued: it misses rows that wait in cells, and several clocks show one freeze at different times. |
| Make the correction depend on the reading's time, not on the present | Chosen. |

An echo from before a freeze can date a row at most one second past it. So a slip applies to readings up to then, for ever, and to no later reading. Fresh values are overstated for one second where it was two.
Each clock keeps four slips, and merges the pair that overstates the least.

## First samples

A first sample that has waited in its cell and a freeze after it give the same numbers. Only a third clock tells them apart, and only a reading of it from after the sample.

| Option | Result |
|---|---|
| Count every gain from the first sample | Argued: each takeover would forget all ages, and a freeze before the first sample is still missed. |
| Trust the recorders' latest samples | Argued: after a thaw those are from the freeze's first milliseconds, and look normal. |
| Wait for the receipts of a new entry, one call at a time | Sound. With an fsync of 40 ms, the last stream's peak at a kill was 791 ms. |
| The same, with four calls under way | Chosen. That peak is 767 ms, and nothing changes on quick disks. We had expected more. |

A recorder now shows its clock afresh with each promise, so a controller starts with two samples that it can trust. A recorder trusts its peers' first requests, which wait in no cell.

## Result and cost

Both tests pass, and so do the 150 seeds. Of 800 seeds, one still has an age that is 1 ms too low.

Simulated: a reading passes through three controllers with standbys, one of which is killed or switched. The figure is the greatest age that the newest value of the last stream reaches at the recorders, in ms,
as the mean and the worst of 60 seeds.

| Fsync | | Before | After |
|---|---|---|---|
| 1 ms | calm | 122, 148 | 124, 150 |
| | switch | 140, 176 | 152, 204 |
| | kill | 177, 215 | 203, 275 |
| 8 ms | calm | 134, 161 | 139, 163 |
| | switch | 154, 194 | 173, 236 |
| | kill | 194, 252 | 225, 313 |
| 40 ms | calm | 302, 354 | 304, 355 |
| | switch | 443, 523 | 546, 715 |
| | kill | 616, 699 | 767, 901 |

So a takeover costs lamps that lie downstream about one more commit. The first stream, which crosses no link, is within 1 ms of what it was. If a standby and its neighbours heard each other's clocks beforehand, no echo would have to wait.

## The rest of a short freeze

A late sample shows less than the whole of a freeze. But a receipt's clock was read after the call, so that reading, less the call's time and the best lead before, bounds the freeze from above. A new clock now takes that bound as
its slips. We had feared a round trip on every age. Three things pay for it: the first receipt answers a call, where a commit took two; a call with a late answer is repeated; and a link no longer adds the recorders' later slips.

Seed 269 then passed, but 3 of 4,000 seeds had ages up to 41 ms too low. A restarted clock whose random zero lay under a year *behind* the last one passed for a late sample, so its echo did not wait. That is one restart in 2,000.
A loss of over 4.7 hours now counts as a new boot, as it did for echoes. All 4,000 seeds pass.

The mean peak at a kill, in ms, by `a_takeover_keeps_the_last_streams_age_within_bounds_on_quick_and_slow_disks`. The middle column is from the table above, whose harness differs a little.

| Fsync | With no roll calls | With roll calls | With the bound |
|---|---|---|---|
| 1 ms | 176 | 203 | 202 |
| 8 ms | 194 | 225 | 224 |
| 20 ms | 351 | | 443 |
| 40 ms | 607 | 767 | 755 |

At a switch it is 156, 181 and 557 for 1, 8 and 40 ms, which is 4 to 11 more than before. The three savings were not measured singly. **The roll calls' cost is not won back.** These ways to do that were only argued:

| Option | Verdict |
|---|---|
| A recorder answers a call before its fsync | Its one thread is in the last fsync when the call comes, so that saves under half. |
| Believe an echo at once for stamps from after it | Unsound: an upstream neighbour's old echo gives such stamps to readings from within a freeze. |
| Standbys show their clocks to their neighbours | Sound, but it adds datagrams. |
| A new leader dates rows by its predecessor's echoes in the log | It should mend the links into that leader at no cost, but not the links out. |
