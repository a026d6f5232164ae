# Repair with nobody on duty

A recorder that was lost for good was never rebuilt, so a second death in its zone stopped the railway. [The rules](../docs/internals/repair.md) have the result. The options were argued, and only the chosen ones were built.

## What the service changes to

| Option | Verdict |
|---|---|
| Run `change` with the operator's model and an edited deployment file | A service that runs for months would put back an old model, or deploy a draft. The planner would also form zones and place standbys anew, and a host that is left out is retired. |
| Mark dead hosts, and let the planner choose | It keeps recorders where it can, but any change in the number of hosts may move zones and standbys that are sound. |
| **Keep the arrangement with the plan, edit it, and pin it** | "Nothing else moves" holds by construction, and a property test checks it. The cross-check needed no change, since the pinned arrangement is part of its recipe. |

## Which instance is the standby

When a controller's home dies, the instance that is left is the one that the plan calls its standby. Moving only the instances with that name would leave such a controller with one instance, and the second death would stall it.
Putting its home on the spare would move a leader that is sound. So the host that leads becomes the home, with a segment of its own for those controllers. That costs it one more medium and feeder, and lets a host's
wired controllers stay while its other controllers get a standby.

## When the service may be cut off

A majority of hosts was considered, and says little: the recorders decide a change. So the service must reach two recorders of every zone. It must also reach every host that the others hear, since a change would go on without such a host.

The first design began every silence again after any doubtful survey. One late answer among hundreds of hosts would then put a repair off for ever, so only a sign of life or 15 s of doubt does that.

## What a change does besides

A change lets an ended stream go on, and gives every controller the reference's state after a wrong value. Nobody should find either done overnight, so the service refuses both.

## Measured

On one 32-core machine with a load of 70 to 170, so the times are upper bounds.

| Trial | Result |
|---|---|
| 24 controllers on 9 hosts in 3 zones, with 3 spares and links to a second area. All three hosts of one zone's recorders were killed and wiped in turn, each after the last repair. | Three repairs, of 10 to 13 s each. A watch saw 92,350 values, and none was skipped, lost or changed. The longest gaps were 0.3 to 0.4 s at the deaths, and 2.0 to 2.2 s at the repairs. |
| The same, with only the service cut off from one host for 7 s and `--after 4s` | An alarm, and no repair. |
| 12 controllers on 3 hosts: the longest gap, in ms | An ordinary change 709 and 648, and 839 with a dead host. A repair 668 and 848. |

So a repair's pause is that of any change. At that load it is over the default age limit.

The first draft of the guide killed a host straight after `begin`, and 4 of 10 walks never repaired. A zone's first era needs all three recorders, so there was nothing to change yet.

## A trial by faults

Five hosts with networks of their own, two of them spares, went through 16 cases. The service was cut off from one host, two or all. In mid-repair it was killed, paused, cut off or doubled, or the spare or a second host died.
The dead host came back with its disk, with an empty disk, from a freeze, from a cut and in mid-repair. In others a spare was dead, or none fitted. Each case ended with one more death, a comparison of a watch with the export, and `verify`. No value was lost or changed.

| Found | Outcome |
|---|---|
| A wired controller's dead host stayed its home, so the new plan waited for it. In an area of six controllers the gap was 473 ms, and four lamps fell. | The living host becomes the home. An ordinary `change` with a dead home has no such remedy. |
| With a dead host that refused no connection, one repair paused for 3,413 ms. | By reading, the change waited for the dead recorder when the other two gave different ledgers, and for 100 ms at each count. It waits for neither now. |
| Each death raised a false alarm that the service was cut off, and called standing alarms over. Dead hosts were listed as spares. | Fixed. |
| A second host was killed 4.5 s after the first, before the first had been written off. It did not serve again without the first. | This is the log's rule for two faults at once. With a longer wait between the deaths, it served and the repair went through. |

In an area of 40 controllers, within [the trial of areas](links-and-areas.md#the-trial-of-areas), runs with and without those two waits were made in turn:

| | With the waits | Without |
|---|---|---|
| Gap at the repair, ms | 470, 499, 427 | 470, 364, 340 |
| Lamps that fell | 10, 40, 0 | 10, 0, 0 |
| Ticks of fallen links | 11, 11, 7 | 10, 3, 2 |

An ordinary change of such an area pauses for 200 ms, and the rest of the difference is unexplained. So each repair still put the neighbour's boundary signal to Red. Each death cost a gap of at most 161 ms, and no fall.
