# Two trains that slow drivers each saw one of were one pulse

This is K9, from [checking trains](../checking-trains.md#drivers-that-scan-too-seldom). Its repeats are fixed. Its losses are narrowed, and what is left of them cannot be fixed.

- **Cause.** A driver that had missed a train was marked anew only at a rest: both drivers had to scan 100 ms after the train's *end*. Until then, its next train passed for the one that it had missed.
- **Fix.** It is marked anew once it alone has scanned 100 ms after the train's *beginning*. A sound sensor has shown that train by then, so the driver's next is another. Links keep the old rule.
- **The same mistake elsewhere.** A standby's report gave an input with no good reading the time of its other inputs' scans. It now gives none.
- **Cost.** A sensor that shows a train of under 100 ms more than 100 ms late now always repeats it, as the guide has said. It used to have until 100 ms after that train's end.

## The repeats

A driver fell silent under a train, so the other driver's gap ended the pulse. When it came back it still read the safe value, which was now the next train's. An alignment owed a pulse for that, and then the other driver counted the same train.

We had rejected a cure by argument. This time we ran the real rules in a small harness, on 300,000 trains with the timetable of `scripts/check-trains`. Each scan was followed by a sleep of 70 to 180 ms with a chance of 5%.
In the *stale* columns, a quarter of those sleeps lay between a program's reading and its line. That showed a second and far commoner repeat, which needs only one pause: the old reading passed for a scan from long after the train's edge.

| Rules | Lost | Repeated | Lost, stale | Repeated, stale |
|---|---|---|---|---|
| As they were | 105 | 218 | 104 | 3,791 |
| A gap of over 60 ms is a lapse, so that two such gaps bring a substitute | 52 | 169,452 | 58 | 175,121 |
| The train that an alignment finds raises the total | 105 | 117 | 104 | 3,689 |
| That, and a source's return from a silence begins the 100 ms anew | 469 | 0 | 472 | 7 |
| That, and only its first scan is not trusted | 146 | 3 | 148 | 20 |
| A train that a source shows 100 ms after the last one cleared raises the total, with no wait for a rest | 77 | 2 | 75 | 3,838 |
| **The last two together** | 107 | 0 | 108 | 7 |

With a chance of 1%, the stale columns went from 7 and 1,170 to 8 and 2. With no sleeps, no rules lose or repeat any.

- **Fix.** `count_shown_train` takes the place of two rules: the pulse that an alignment owed, and `count_own_train` for links. `catch_up` stays, since it rests on another fact, that a source has *not* shown a train. `await_later_scans` is new.
- **Cost.** Not trusting a first scan gives back what the earlier count had won in losses: 30 trains, against 3,831 repeats. A returning driver's mark may come one scan later.
- **A wrong guess.** The earlier count first seemed to repeat 1,000 trains more. The harness had let a silent source show a train.
- **The model check** now lets the skew pass since a train's end alone too, in two searches and in its random histories. Doing so everywhere took over 40 GB. It excused each such pulse as a repeat, which made a true one look like a lost train, so it now tells the two apart.

Tests: `a_train_that_one_driver_takes_for_the_last_and_the_other_counts_late_is_one_pulse`, `a_reading_that_a_pause_of_its_program_has_held_up_repeats_no_train`, and
`a_short_train_is_not_taken_for_one_that_its_driver_has_slept_through_while_the_other_sleeps_then`. The first fix has `a_driver_that_has_slept_through_a_train_counts_the_next_although_the_other_sleeps_then`.

## What is left

Driver A reads a train from 0 to 50 ms, and sleeps from 60 to 160. Driver B sleeps until 60, and reads a train from 100 to 150. Two trains give those scans, and so does one train on sensors that lie 100 ms apart.
Either answer is wrong for one of them. The drivers can measure their gaps, but a gap says only that a train may have passed, and the table's second row has the price of acting on that.

`two_trains_that_slow_drivers_each_see_one_of_are_two_pulses` has that history, and is expected to fail. So is `two_trains_that_drivers_which_take_turns_each_see_one_of_are_two_pulses`.
Its second train is last read 120 ms after the first was read to have left, and a leader needs more than those 20 ms to date a standby's scan.

If each sensor misses a train that the other shows, while the instances cannot hear each other, one is lost too. Only a time for each train in each report could tell those apart. Such times are [what counting replaced](../counted-trains.md), since
a clock that had stood still, or a paused program, then repeated trains.
