# K14, open: after a driver's outage, streams stall for as long again

Found by [earlier outside testing](n-crossed-drivers-and-long-waits.md). One driver has an input A with a safe value and an input B with none, which no equation joins. In an outage of n ticks, A runs on and B stalls.

## Why no rule of the engine mends it

When the driver returns, A is at tick k + n and B at tick k. B may take no tick faster than its clock, so it reads tick k + n about n ticks later, and may then latch only a fresh reading. If A takes a true reading at tick k + n before that, the two are from different scans.
So one of these must go, and each has a test that demands it.

| What goes | What it would cost |
|---|---|
| A tick's inputs come from one scan | A wrong value, in place of a stall. |
| A takes its safe value in an outage | A's whole region stalls for as long, only sooner. The engine also cannot know the driver of an input that none has named yet. |
| B takes no tick faster than its clock | Its timers run out early. |
| A moves again at once | This is the bug. |

## Why it is not refused

A plan does not know the drivers, and a controller with two drivers is sound. A driver names its inputs in service, so a refusal would end a running driver, and drop more lamps than the wait does.
A file that declares each driver's inputs would allow a refusal at the start. That is a new feature.

The remedy stays the guide's: give all of a driver's inputs safe values, or use two drivers. `an_input_that_has_run_ahead_of_its_scan_moves_again_within_a_second_of_an_outage` is expected to fail.
