# Holding the watchdog to real ages

## Problem

A dead gateway's lamp kept the limit only if its value was no older than planned. That estimate [had been too low in four ways](bugs/s-late-value-outlasts-the-watchdog.md), and no estimate covers a stream that is late.
Each value carries a true bound of its age, so the gateway can do without the estimate. We had argued against that, for fear of needless falls, and had not measured them.

## Options

With a limit of 500 ms, a watchdog of 300 and an answer of 20, a write is harmless only while each lit lamp of its unit is under 180 ms old.

| Option | Verdict |
|---|---|
| Count the watchdog in the margin | Argued. A lamp would fall at 180 ms, and so at nearly every takeover. |
| Hold back only the late lamp's repeats | Argued. Any neighbour's write feeds the watchdog. |
| Hold back all of the unit's writes, and let the watchdog trip | Argued. It is exact even for several writes, but one stalled stream would darken every head of its unit. |
| Hold back all of the unit's writes, and put the late lamps out when something can wait no longer | Built. |

Waiting costs a stalled lamp next to nothing. The last harmless write is at about 180 ms, and the watchdog can then wait 220 more, by when the margin has put the lamp out anyway.
So the rule adds falls only for a stream that goes on, but stays over 180 ms old for longer than that. Then no gateway could keep both the lamp and the promise.

A lamp that has fallen needs no extra time in hand for the watchdog, as it does for the margin. A map may be accepted with no time to spare, and its lamp might then never be lit again.

## Measurements

We ran generated railways of 16 controllers with standbys, two gateways, and a device with a real watchdog of 300 ms and the lamps of four controllers. Each trial switched or killed one of those controllers' leaders.
The runs had four cores of a busy machine, some beside processes that only spin. No lamp fell in the calm 8 s before the trials of any run.

| Railway, and planned age | Device's times, ms | Spinning | Trials with a fall, before | With the rule |
|---|---|---|---|---|
| `line`, 128 | 20 and 60 | 0 | not run | 0 of 24 |
| `junctions`, 146 | 20 and 60 | 0 | 0 of 64 | 0 of 64 |
| | | 8 or 12 | 0 of 40 | 2 of 160 |
| | four units of 5 and 30 | 0 | 0 of 40 | 2 of 64, in a run in which the machine's load leapt to 226 and requests timed out |
| | | 8 or 20 | 0 of 100 | 7 of 220 |

So an overloaded machine pays for the rule with a few more falls. We traced two. In both, values stayed over the watchdog's age after the takeover, so the new leader's first write came later, and the old leader's gateway put the lamp out at its margin.
Letting that first write pass would spare them, but a death just after it would leave a Green too long, so we did not.

`chaos` declares the longest watchdog that is accepted, and so leaves its oldest lamps no time above their planned age. Its calm trial on 16 controllers had no blink in 40 s.

## What those trials missed

We took a stream that stays late for a rare thing. Model-run outside testing then killed one controller again and again, beside a lamp two wires from its sensor that was planned at 153 ms. Each restart left the stream older for good, from 91 ms to 147, and 40 more for a second.
With a watchdog of 300 ms the lamp fell at 7 of 12 restarts, where it had fallen at none. With the 327 that the gateway offered as the longest, it blinked in calm running.

Those values were truly too old for that watchdog, so the rule stays. A gateway now names a lamp unless the limit has room for half its planned age again, and offers only watchdogs that leave that room. The half is chosen from these measurements, and is no bound.
With just that room, on a machine at a load of 120 to 200, that lamp fell at 3 of 48 restarts, and one that is one wire away at 3 of 24. In the one fall whose ages we read, the stream was 200 ms old before the restart and 286 after it. At the last restarts of that run, it was about 180.
Refusing such maps would take the ordinary devices off the generated railways, where they work. The better fix is for a stream to give that age back, which is the controllers' matter, and was not tried.
No test shows these falls yet. On a calm machine, a lamp two wires from its sensor outlasted 24 restarts of its two later controllers, which had no standbys.

## Cost

A neighbour's new value waits while a lamp is late, which is for up to about 200 ms in a takeover, and stays within its limit.
