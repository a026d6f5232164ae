# A shared unit when both gateways die

## Problem

A gateway that feeds a unit's watchdog prolongs what the other gateway has left lit, and [may die before it has put that out](bugs/q-two-gateways-killed-in-turn.md). Shared units had now broken four times, so we looked for another mechanism.

## The bound

After the last write at time *t*, only the watchdog is left. So that write is safe only if its gateway knows that each lamp's value lasts until *t* plus one answer and the watchdog. A limit of 500 ms, a watchdog of 300 and an answer of 20 leave 180 ms for the age of that knowledge.
The value takes 81 of those beside its sensor, and 132 to 164 on the generated railways. The other gateway's cycle, two controllers' triggers, the recorders and the wait for the next heartbeat take up to 180 more. A shorter watchdog does not help, since it must outlast a cycle and a takeover, which is 280 ms for a device with four controllers' heads.
So with a heartbeat through the recorders, no rule keeps the limit for that device at the default settings in the worst case.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| One writer for each unit, with the standby's gateway writing the other host's lamps | A standby has no values. |
| Move the leads of a unit together, and keep the other host's lamps out meanwhile | Each takeover of one controller would blink its lamps, and two homes could not share a unit. |
| Write only within the watchdog's slack after a heartbeat, take the other's lamps along otherwise, and refuse a map with no slack | It is exact, and would delete the rescue's timer and the wait of a gateway that ends. But it refuses every shared unit with a watchdog of 300 ms at the default limit, which the release ran. |
| The same with no refusal | One late write with no rescue after it would outlast the limit on a single death, which today is exact. |
| Heartbeats that carry the lamps' true ages | A status has no room, and a slow device would be in doubt for good. |
| A direct link between the gateways | It would cut the heartbeat's way to a millisecond, but needs a port, keys and addresses. It is the way to close the rest. |
| Keep the rescue, and hold writes back from a lease after the last heartbeat | Built. The excess no longer grows with the limit, so a higher limit removes it. |

## What the design had to allow for

- A living gateway's heartbeat can be 80 ms old when it is read. With a shorter threshold than the lease, a lamp that falls in a stall would take the other host's lamps along.
- A gateway vouched only if a write of its own had lately got through. Two that waited would then have stopped vouching, and waited for each other. So a write that is put off counts too, and a gateway whose writes fail does not wait.
- A new leader's lamp may show the dead gateway's Green, so its first write waits no longer than that lamp's own rescue would.

## Real ages

Once a gateway [held its own lamps to their real ages](modbus-real-ages.md), we built the same for a shared unit, with no planned age in the rule. A gateway vouches only while the lamps that it leads last for an answer, the watchdog and a fixed *slack*.
The other writes only within that slack of a heartbeat, less 20 ms for its way, and otherwise waits or rescues. We ran it with split leads on a device of 20 ms, with four controllers' lamps of `junctions`, a watchdog of 300 ms and the default limit.

| Lamps | Slack, ms | Falls in 8 calm seconds | Takeovers with a fall |
|---|---|---|---|
| The railway's aspects, 90 to 140 ms old | 60 | 100 | 15 of 16 |
| | 100 | 168 | 15 of 16 |
| Beside their sensors | 60 | 0 | 0 of 16, and 1 of 20 on overloaded cores |
| | 100 | 89 | 15 of 16 |

The value's age and the slack must share 180 ms, and a heartbeat was 20 to 55 ms old when it was read, on one machine. So there is a narrow window for lamps beside their sensors, and none for the railway's own.
We took it out again. Using it only for young lamps would need the planned age once more, and any slower network would blink them. A limit that has the time for a second death remains the remedy.

For the same reason, the rescue still waits by the planned age. A gateway that stopped vouching for a lamp that is older would have all its lamps put out whenever one of its streams stalls.
