# Two Modbus gateways on one unit, and plans that change under them

## Problem

Three faults were left after [the fixed cycle](modbus-cycle.md). [One gateway's writes kept a dead gateway's Green lit](bugs/n-split-leads-feed-one-watchdog.md).
[Two gateways wrote one lamp in turn](bugs/n-two-gateways-write-in-turn.md). And a gateway checked its deadlines only at its start. In all three, a gateway acted on something that it had once known.
[One write for all lamps](modbus-one-write.md) has since replaced the rules that we chose.

## How a gateway knows that the other lives

| Option | Verdict |
|---|---|
| The standby's note of what the leader's drivers have written | The recorders keep that note for ever, and a paused or deaf standby hears nothing. It has no age. |
| A counter in a spare register of the device | Argued. It needs no controller, but many devices have no spare register, and two more requests put a device of 20 ms at the edge of the lease. |
| The cells between the two instances | Only controllers with inputs have them, so stored plans would need more cells. |
| A heartbeat in the note, only while the leads are split | Argued. A host that dies has not begun its heartbeat, so the first takeover would put out the neighbours' lamps or wait for them. |
| A heartbeat in the note, whenever a unit has several paired controllers' outputs | Built. |

Our first design listened only to the standby of the lamp in question. But the usual reason for split leads is that this very instance is down, so one failure would have made the lamp blink for good. Now standbys
send heartbeats too, and a gateway takes the latest from any controller of the device.

The status cell was full, so the digest of the wiring gave up 7 of its 42 bits. By argument, a controller that takes part costs twelve more cell writes for each heartbeat, about 30 times a second. We did not measure that.
Other controllers pay one byte in each status.

The first rescue did not count as feeding the watchdog. The simulation found the hole: a gateway that is cut off rescues `x` and later `y`, and the other gateway lights `x` again between the two and dies.
Counting each rescue would make two lamps call for each other's rescue for ever, so a rescue now takes along the lamps that are halfway to their own. That test first passed by mistake, since the dead gateway's
controller went on saving Green, which kept the lamp's value young.

## What cannot be told apart

- A gateway that hears no heartbeat sees the same whether the other is dead or only unheard. So it puts the lamp out, and a living gateway lights it again. Reading the lamp back would show that the other lived a moment ago, but not when it dies.
- A gateway sees the same whether or not a host outside its pair writes other addresses of the unit. Only a map for the whole railway could refuse that.
- A watchdog that counts reads is fed by a standby's gateway too. The rescue would cover that, but on a unit of one controller, each pause of the standby would then blink the lamp. The manual still asks for a watchdog that counts writes.

## A change under a running gateway

The deadlines are now a function of two things: what the map needs, and what a plan gives. A gateway leaves the first in a locked file, and its host checks that against a staged plan. At first the refusal was an ordinary
failure of that step. `change` then took the host for one that is down, and would have gone on without it. It now has a status of its own.

A resumed run and a host that was absent pass no such check, so the gateway repeats it at each start that it joins. Ending the gateway there would drop every device's lamps and inputs. It keeps safe only the lamps that could outlast their limit.
