# Two trains that slow drivers each saw one of were one pulse

This is K9, from [checking trains](../checking-trains.md#drivers-that-scan-too-seldom). It is narrowed, and still open. Some of what is left cannot be fixed.

- **Cause.** A driver that had missed a train was marked anew only at a rest: both drivers had to scan 100 ms after the train's *end*. Until then, its next train passed for the one that it had missed.
- **Fix.** It is marked anew once it alone has scanned 100 ms after the train's *beginning*. A sound sensor has shown that train by then, so the driver's next is another. Links keep the old rule.
- **The same mistake elsewhere.** A standby's report gave an input with no good reading the time of its other inputs' scans. It now gives none.
- **Cost.** A sensor that shows a train of under 100 ms more than 100 ms late now always repeats it, as the guide has said. It used to have until 100 ms after that train's end.

## What is left

Driver A reads a train from 0 to 50 ms, and sleeps from 60 to 160. Driver B sleeps until 60, and reads a train from 100 to 150. Two trains give those scans, and so does one train on sensors that lie 100 ms apart.
Either answer is wrong for one of them. The drivers can measure their gaps, but a gap says only that a train may have passed.

| Remedy | Why not |
|---|---|
| Count any gap of over 50 ms between scans as a lapse. | Each such gap would invent a train on every input of the controller. That is [the bug](k8-short-pauses-break-a-watch.md) that short pauses caused. |
| Take a driver's train for a new one if its scan is 100 ms later than the other driver's last change. | A line is dated by when it was written. A program that is paused between reading and writing would then repeat a train that is latched once today. So would a track circuit that is slow to clear. |
| Let the train that an alignment owes stand for the next that a silent driver counts. | It would end the one repeat, where a driver has slept through the gap between two trains. But the silent driver's next train may truly be another, and would then be lost. |

Tests: `a_driver_that_has_slept_through_a_train_counts_the_next_although_the_other_sleeps_then`, and the model check, which now lets the skew pass since a train's beginning alone.
`two_trains_that_slow_drivers_each_see_one_of_are_two_pulses` has the history above, and is expected to fail.
So is `two_trains_that_drivers_which_take_turns_each_see_one_of_are_two_pulses`, whose trains lie 130 ms apart. The second remedy would pass that test, at the cost that it names.
