# New: on slow disks, a leader with a standby latched trains twice

Found by model-run outside testing. No release has it: it came with [the fix for a slow round trip](n-late-train-taken-for-an-earlier.md).

## How it showed

Each fsync of the recorders took 100 ms, from before the standby's start. One driver served both instances, and there was no takeover. 10 to 17 of 40 trains came again, 0.15 to 2.2 s after they had left, in 3 of 3 runs.

## Cause

The leader dated a question by how much slower it was than the standby's quickest note, and took that one's delay from the plan. But a note waits for a recorder's commit. Once even the quickest took over 100 ms, the standby's report of a
logged train passed for a later train.

## Fix

The standby dates its question, as the earliest that the leader's clock can have read. No delay can make that too late. The leader's quickest echo is gone, and so is its guess at the hops.

The note has room for one time, and the leader needs the standby's own clock for the log. So after 16 questions in a row one has that instead, as has any before the standby has heard the leader's clock.

We first took a question with no date for new, if it was never repeated. That repeated a train in at least 6 of 1,100 simulated seeds of faults, so the leader now goes by the reading that comes with it.

## Fsyncs of 150 ms and more

These still repeated 4 to 8 of 40 trains in about half of our runs. There were three causes. With all fixed, 6 runs at 150 to 186 ms repeated none.

| Cause | Fix |
|---|---|
| A round trip took over 400 ms, so each repeat of a question was too late, and was asked for again. That held all later trains of the standby back, for over 20 s. | The second late one in a row goes by its date. |
| The question that has the clock and no date went by the leader's guess. | It is asked again, and on such a way the leader waits up to three times as long for that. |
| A standby dated nothing until two readings in a row had come equally fast. At 3 of 60 simulated fsync times, they came sooner and later by turns. | A reading is compared with the quickest. |

We tried that longer wait for every question. In simulated pauses of the standby it lost a train that came 520 ms after another, so we did not keep it.

## What is left

In the first seconds after a standby's start, its questions [have no date](n-restarted-standby-misdates-a-train.md), and a train may be repeated.

One of those 1,100 seeds still repeats a train. A recorder's restart passed for a [freeze](w14-ages-after-a-frozen-clock.md) of the leader's clock, which voided the date of a paused standby's open question. By our reading, that
takes a new random zero within a year after the old one, as at one restart in 2,000.

## Cost

Two drivers' reports count as one train within 100 ms and the delay of the leader's quickest recent note, which includes a recorder's fsync.
We simulated a second train that only the standby's driver saw, 0.2 to 1 s after the first, with pauses of the standby. Of 240, 4 were lost with fsyncs of 60 ms, and 49 with 170 ms, none of them over 450 ms after the first.
The latter were 45 while a late question was asked for ever.

## Tests

`slow_disks_make_the_leader_repeat_no_train_and_miss_none`, in `crates/testing/sim/tests/watches`, failed before. `a_flapping_input_makes_no_takeover_repeat_another_inputs_train` guards the log's times.
`slow_round_trips_hold_no_later_train_back`, the next, and `disks_of_many_speeds_repeat_no_train` each failed without one of the three later fixes.
`slow_disks_repeat_no_train_just_after_the_standbys_start` and the next are expected to fail.

## Since then

[Counting trains](../counted-trains.md) closed the rest. Reports no longer pass through the recorders. No test of it is expected to fail any more.
