# A station that was dropped and brought back gave saved ticks second values

Rank 1. No release has had it. It was found by reading, and then shown on six hosts.

Station `a` was 1,000 ticks ahead of station `b`. One change dropped `a` at tick 1397, and the next change went back to the first model. That began `a` again at tick 688, where `b` then was.
`export` gave 9 for a tick for which it had given 1541. After one more change `verify` failed, and after a restore the first ticks of `a` could not be read.

## Cause

With one tick for each change, every change lies above all that is saved. With [a tick for each region](../own-ticks.md) it does not. The regions were joined by the names in the old model and the new one, and nothing
looked at the names of any model before those.

Three more places took each change's latest tick to be above that of the change before. `replay` left out the dropped station's last ticks. By reading, `--keep` and `backup --salvage` could also
put the floor among those ticks, and forget the model that had saved them.

## Fix

`change` refuses a new column whose name has saved ticks that its region has yet to reach, and says how long that takes. The other three places now go by the latest tick of any earlier change.

| Idea | Why not |
|---|---|
| A region that is dropped shares the least tick | Dropping a station would take twice its lead. One stream can also leave a region that stays, and come back in another. |
| A new region begins at a tick of its own | A group would have no old column, and so no replay. It would not help a name that comes back inside a running region. |

Test: `a_dropped_station_keeps_its_last_ticks_and_its_names_until_the_others_have_passed_those`.
