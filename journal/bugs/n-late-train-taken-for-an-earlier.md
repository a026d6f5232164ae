# New: a train that only the standby had seen was taken for an earlier one, or dropped in a move

Found by model-run outside testing of [the first fix](w9-train-seen-only-by-standby.md). 0.4.0 dropped all such trains.

| How it showed | Cause | Fix |
|---|---|---|
| A standby was paused for 20 s. A train that only its driver saw came 3 s after one that both saw, and was never latched. | A question named all trains within a quarter of its age, and gave the oldest's. An age was also rounded up by 6%. | Its trains are within 50 ms of each other, and an age is within 0.4%. |
| The same after 15 s, with trains in several groups. | A digest was of all that waited, at any distance in time. | It has the same limit. |
| A change moved the controller while the standby was paused with such a train. | The leader's "clear" overruled the standby. | A train counts whoever holds it. The leader's word still counts for gaps. |
| Where the drivers disagreed on many inputs, such trains came up to 2.4 s late, and a takeover meanwhile repeated those that waited. | Each group took a refused digest, an *again* and the question itself. | A digest is tried once in five questions. A question that follows any answer at once says so, and needs no *again*. |

With 50 ms for each round trip, a standby of a busy controller would never catch up across a slow network, and each `switch` would repeat its backlog. So the limit is 20 ms for each train that waits, up to 1 s.

We first had 250 ms, and tried each digest only once. At 70 trains a second, two drivers that agree still order the trains at a digest's end differently, and the standby never recovered from a pause.

One controller with 500 inputs and about 2,080 trains in 30 s, one run of each, side by side on a machine with a load of 200:

| Trains that only one driver reports | Faults | Repeated before, after | Merged with the next, or lost |
|---|---|---|---|
| none | switches, pauses, stops, changes | 221, 8 | 0, 1 |
| 30% | switches, pauses, restarts | 843, 340 | 19, 1 |
| 30% | none | 0, 0 | 153, 32 |

| Also thought of | Why not |
|---|---|
| A digest of the times too | Two drivers differ by a scan, so with many trains some time always falls on the other side of any rounding. |
| One question for each train | 64 trains at once would wait for seconds. |
| A digest of any span, but for inputs that have had two trains | A train that only the leader saw would hide a later one that only the standby saw. |

## A time for each train

That left a train that only the standby had seen to be taken for one up to 1.1 s before it, while 50 others waited. We had taken the note's 63 bits for fixed, since stored plans fix the size of its cell. But a standby has written no
lamps, and their room is free. So a question now lists its trains in 128 more bits, each with its own time. Groups, digests and the leader's search for a digest are gone.

We first kept the digests, and only added the times. At 70 trains a second the standby then fell behind in the fourth seed, since two drivers still order the trains at a digest's end differently. A list is never refused for that.

## A slow round trip

Found by the simulator's random faults, in 3 of about 1,150 seeds, once each round began with a train that both drivers saw. The leader counted a repeated question's age from its own request, which could be 400 ms before the standby asked. So a
train that only the standby had seen passed for one up to half a second before it. The leader now takes the later of that and what [the standby's clock](w12-trains-latched-twice.md) says. Two slow notes in a row may then repeat a train.

## What is left

Two drivers' reports count as one train within 100 ms, the network's delay, 25 ms of rounding and 0.4% of the age. Two drivers differ by that much on a single train, so only counting each such train twice could close it.

## Cost

A question holds about ten scattered trains, where a digest held any number. A standby that was away needs a round trip for each ten.

A status fits its cell at any length of the log only since two of a promise's counts have a fixed size, and a standby's has no third.

## Tests

`a_train_that_the_standby_tells_of_late_is_not_taken_for_an_earlier_one`, `a_standby_catches_up_with_seventy_trains_a_second` and `drivers_that_disagree_all_over_a_large_controller_lose_no_train_and_repeat_none` in `crates/testing/sim/tests/watches`, and
`a_train_that_a_standby_has_not_told_its_leader_of_moves_with_its_controller` in `crates/lockstep/tests/field/moves.rs`.
`a_standby_with_many_trains_to_tell_of_keeps_two_apart_that_are_close` failed before each train had its time, and `a_slow_round_trip_does_not_make_a_train_pass_for_the_one_before` before the last fix.
