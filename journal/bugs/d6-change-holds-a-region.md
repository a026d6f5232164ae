# D6: `change` held a region that was ahead for as long as it was ahead, even once it was doomed

Known (K27), and shown by model-run outside testing of 0.4.0. One of two regions had been paused for 15 s. The next change stopped the other for as long.

## Cause

A change has one tick for all regions, and its hold was one number. The eras were compared only when the recorders decided.

## Fix

A hold is now a limit that rises steadily. If a region's last stream is over 25 ticks ahead of the last column, the limit rises at half that column's rate until it has caught up, and goes on so to
the last tick. The controller's process works it out at each trigger, so the core only sees a hold that moves. While the streams come to the last tick, `change` looks at the eras four times a second, and tries
again at once in a new one.

| Idea | Why not |
|---|---|
| Refuse a change of regions that are apart | They drift apart with no fault, so the model could soon never be changed. |
| A tick for each region | Every reader takes a model to begin at one tick. |
| Raise a plain hold at each renewal | The streams would run in bursts, and lamps would fall between them. |
| Go by the furthest column | A long path's first stream is ahead at any rate, so pacing would only slow the change. |

## Cost

The change takes twice the lead, and the regions that are ahead run at half rate for that time. The first stream of a long path still waits for its last.

## D16

`ask_eras` left out a zone with no era, so later zones got the wrong one. No failure was known. That is now an error, after which `change` tries again.

Tests: `crates/lockstep/tests/service/ahead.rs`, and `a_zone_with_no_era_does_not_take_the_next_zones_era` in `service`.
