# K84, K86 to K88: ties that still stall a stream or drop a link (open)

Found by model-run outside testing of 0.5.0. None gives a wrong value. Each comes of a [tie](../what-shares-a-tick.md) that no operation has added, so the fixes of changes and restores do not reach it. No remedy below has been tried.

| Bug | What happens | What stands in the way |
|---|---|---|
| K84 | `18f93c1f` let one driver's inputs drift apart. After the upgrade, those ahead wait for their whole lead. | The inputs behind may not run faster than their clock, so those ahead either wait or take their ticks from other scans. To let them run on, a stored run would need a mark that exempts those inputs from whole scans. |
| K86 | All links of a controller are latched together, so one stalled reader stalls the readers of the others. | Only a trunk's links need that. But the controller does not know the trunks, and another area's change can merge two of them, whose inputs would by then be apart. |
| K87 | Two outputs of a trunk are joined only by a long line of wires. After a stall they stay further apart than the age limit. | The plan's check would have to bound their skew by the windows between them. |
| K88 | Two outputs of a trunk read two drivers, and drift apart when one is silent. | No plan knows the drivers. To refuse all outputs that only a scan joins would refuse sound railways, and their repairs. |

K87 and K88 would both end if the outputs' controller held each output of a trunk within a few ticks of the others. Then one output's stall would stall the other, and `plan --down` would have to say so.
