# Slow scans let a dead gateway's Green outlast the limit

Found by model-run outside testing. A track's device answered in 44 ms, and the lamp's device had the longest watchdog that was accepted, 415 ms. A killed gateway's Green lasted up to 513 ms, at a limit of 500.

## Cause

A planned age takes each driver to scan once a tick. A map's readings may get 100 ms old, and the deadlines for a dead gateway added nothing for that.

## Fix

The gateway works out how old the readings of its map's slowest device get, and adds what is over 50 ms to each lamp's age. That holds for the watchdog, the rescue and a second death. The longest watchdog above is now 369 ms, and the Green lasted 474 ms at most in 25 kills.

| What to add | Verdict |
|---|---|
| The whole lease, for any driver | It refuses a watchdog of 300 ms for any lamp over 100 ms old, however quick its sensors are. |
| All that is over a tick | It is exact by the plan. But it refuses a device of 20 ms with a watchdog of 300 on the generated `junctions`, whose lamps are planned at up to 164 ms. |
| What is over 50 ms | Built. The guide lets any driver scan that seldom, and such a program gave 478 ms with the watchdog of 415. So this leans on about 30 ms of a planned age that was measured to be spare, and is not derived. |
| Hold repeats back while a value is older than the watchdog allows | Argued. A write for a neighbour's change would still feed the watchdog, and a loaded machine would run near its tripping. It was [built later](s-late-value-outlasts-the-watchdog.md), for all of a unit's writes. |

## Test

`a_watchdog_must_leave_time_for_the_scans_of_the_maps_slowest_device` in `crates/lockstep/tests/field/modbus`.

## What is left

The first fix counted only the lamp's own map, and model-run outside testing got the same 513 ms from a second gateway. All gateways of a host now count, at each start and each change: `another_gateways_slow_scans_count_too_whichever_starts_first`.

A program's scans and another host's are still unknown, and a running gateway does not shorten its wait for a rescue when a slower one starts. Such a stream is later than planned, and [a rule at run time](s-late-value-outlasts-the-watchdog.md) now covers that for the watchdog.

Model-run outside testing then found that a gateway went on with the figure of its start. It kept a lamp safe for good after a change, for the scans of a gateway that had ended, and it missed a later gateway's scans at a resume.
The rule at run time covers the second, so a running gateway no longer counts slow scans against a new plan at all: `the_slow_scans_of_a_gateway_that_has_ended_keep_no_lamp_safe_after_a_change`. Its wait for a rescue still has the figure of its start.
