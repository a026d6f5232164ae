# Open: trains that two slow drivers each miss, or that only a retiring driver sees

This is K9, from [checking trains](../checking-trains.md#drivers-that-scan-too-seldom), and [K23](n-move-drops-the-old-hosts-last-trains.md). These remedies were thought through, and none was built.

| Remedy | Why not |
|---|---|
| Count any gap of over 50 ms between scans as a lapse. | Each such gap would invent a train on every input. That is [the bug](k8-short-pauses-break-a-watch.md) that short pauses caused. |
| Take a driver's train for a new one if its scan is 100 ms later than the other driver's last change. | A line is dated by when it was written. A program that is paused between reading and writing would then repeat a train that is latched once today. It would be sound for scans that bring their own time. |
| Let the train that an alignment owes stand for the next that a silent driver counts. | It needs a second kind of spare pulse, which must end when no driver reads the safe value. It would end the one repeat, and neither loss. |
| Ask a retiring driver once more after the switch. | The new plan's ledger is then in its log, and nothing can add a train to that but its own two sources. |

`two_trains_that_slow_drivers_each_see_one_of_are_two_pulses` is expected to fail. K23 has no such test.
