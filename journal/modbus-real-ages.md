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

## Cost

A neighbour's new value waits while a lamp is late, which is for up to about 200 ms in a takeover, and stays within its limit.
