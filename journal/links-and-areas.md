# Links and areas

Losing both hosts of one plain section stopped all 200 controllers of a test railway in 0.1 s. Wires must stall, so the engineer needs a second kind of join that falls to a safe value.
[The protocol](../docs/internals/links.md) has the result. The options below were argued, and only the chosen ones were built.

## Who carries a link

| Option | Verdict |
|---|---|
| The media, in cells between two controllers | Media and cells are sealed by a plan, and two areas have none in common. A count of trains in the source controller would also end at each takeover and change. |
| A client that follows the source's recorders | It sees every tick, but needs the other area's manifest and keys, and follows that area's changes. |
| **A driver on each host** | Drivers already have two channels, outlive plans, and are the two sources of an input. The reader counts trains from numbered ticks, so the source keeps no state that a takeover could lose. |

Rules for a sensor were not enough in two places. A standby's linker may be behind its home's, so the ledger logs the source tick of each change of value. Waiting for a value born after the takeover would need no log,
but would drop the link at every takeover and change. And a value is dated only by an echo from before its birth, which replaces all detection of frozen clocks at the sender.

## What an area's model is

Storing a list of variables beside the text would have touched every format and hash. A comment at the end of the text does the same with no change to any of them.

The design had areas share one authority. Host numbers and signed successions would then be valid in the wrong area, so each area has its own keys, and only the secret of the links is shared.

## Wrong guesses

- **A `pre` on each cycle of links was thought to bound ages.** On the generated line, sound links were invalid for 435 and 542 ticks in about 45 s. A link's flag had its value's age, and was read with no `pre`. Also,
  by reading, the planner fires the blocks on both sides of a local `pre` together, so they share an age. The flag is now as old as its trigger, and linked outputs get stages of their own.
- **A link that was behind its trunk's tick was left out until it caught up.** It never did, because the trunk followed the link that was ahead. After a freeze, two of three links stayed down. The trunk now waits.
- **A new leader was thought to show every tick.** It made its first before it had looked for drivers, so a takeover cost a lapse. The simulator found that.
- **Unwired outputs of one controller were thought to keep step.** Each waits for its own inputs, so they drift apart for good. Such a trunk is refused.

## Measured

`generate line --controllers 640 --areas 16`, as 48 hosts on one 32-core machine, with standbys, a driver on each host, clear tracks and the default age limit. One area was frozen for 8 s, killed for 8 s while another
was changed, and stopped and started. A script matched each valid link value against the source's exported stream.

| Three runs | 1 | 2 | 3 |
|---|---|---|---|
| Time for which the machine's processors waited for their host, s | 0.5 | 81 | 311 |
| Slowest aspect of the other areas, Hz | 49.73 | 49.73 | 49.57 |
| Their longest gap, but for the changed area's own switch, ms | 80 | 85 | **105** |
| Their aspects that were ever Red | the 2 at the boundary | the same | the same, and **2 at the changed area's boundary** |
| Link values, and how many were wrong or out of order | 80,796, 0 | 80,383, 0 | 81,540, 0 |
| From the order to thaw or start until the links were valid, at most, ms | 443 | 484 | 523 |
| All 48 linkers, in cores | 1.2 | 1.3 | 1.5 |

In run 3 the links of the changed area were invalid for 5 and 6 ticks, and that area had a `fall` event. In each run a neighbour of the lost area had one `fall` event too, whose lamp and time were not recorded. The likely cause is that the
plan's allowance for a link's readers is a little short, so that the boundary's lamp falls just before the link does.

With the area frozen, `status` of the railway took 0.7 to 0.8 s, and `events` 3.3 s. A linker costs 2.5 to 3% of a core, and has not been tuned.

## A trial by faults

Two areas of three hosts had links both ways. The drivers fed in the true time, so each latched value showed its real age. A script killed, froze and cut off hosts, linkers and areas, changed and moved both ends,
and restored one area. In about 40,000 valid ticks, no link showed a value that its output had not saved, or an older value after a newer. It found these faults:

| Fault | Cause | Cure |
|---|---|---|
| After a change in which two outputs traded names, a link followed the name to the other output. This was found by reading. | A link knows its output by name and type alone. | `change` refuses that, as it does for lamps. An identity for each output would have to pass between areas that share no plan. |
| A paused linker dropped its links for as long as the pause. | Nothing watched it. | Its supervisor ends it after 2 s with no beat. |
| A cut between the two leaders' hosts dropped the links for as long as the cut, although the reader's standby heard them. | A lack of a link's value causes no takeover. | The standby's linker passes values on when it is asked. A takeover would drop the link first, and might go back and forth between two links. |
| The lamps at a boundary fell by their own age just before the link did: 14 times in 20. | The link's limit left the lamps exactly their planned time. | 40 ms of margin. In the next two runs, 0 of 20, and 8 of 20 while the whole machine was too slow for 48.5 Hz. |

With an age limit of 10 s, 16 moves of a link's ends to other hosts dropped no tick of a link. With the default limit, a link falls at a change whenever the change's pause is longer than that limit allows.

## A later tick with an earlier date

Passing values on made links fall under loss, in 8 of 100 simulated seeds. A host that is seldom asked has few echoes, so it may date a value a second too early. That tick then replaced a young value with an expired value.
Showing only ticks within the limit left 1 seed of 300, in which a value of 395 ms replaced a value of 162 ms. A linker now shows no tick that seems older than an earlier tick, and none of 400 seeds has a fall.

## The trial of areas

[`scripts/check-areas`](../scripts/check-areas) gives each host its own network and clocks, and judges links from the exports. It found two faults.

| Fault | Cause | Cure |
|---|---|---|
| For 200 ms after the reader's linker restarted, valid links of one trunk showed ticks up to 14 apart. Each link by itself kept its promise. | The new linker could date some links before others. The others kept the old linker's readings. | A linker gives readings for a whole trunk or for none of it. Three storms of 240 s then had no violation in 259,313 values. |
| After a cut had healed, both signals at a boundary flickered until the run ended. | The generated model took the authority's flag for the state of the boundary. A late train made that flag false, and so sent a train the other way. | The flag belongs to a link that has no trains, and the guide warns of such loops. The runtime does not refuse them. |

These runs had 640 controllers in 16 areas, as 51 hosts on one idle machine with 32 cores of an AMD EPYC, with drivers and trains. Three areas were lost at once: one killed, one frozen and one cut off. Meanwhile a fourth was changed,
stopped, started, backed up and restored, and a fifth lost two recorders' hosts with a repair between. `verify` passed in every area.

| Length of the outage, s | 50 | 48 | 600 | 600, mended |
|---|---|---|---|---|
| Time for which the processors waited for their host, s | 42 | 0.9 | 6.9 | 148 |
| Slowest lamp of an undisturbed area, Hz | 49.94 | 49.93 | 49.98 | 49.95 |
| Longest gap at such a lamp, ms | 80 | 84 | 96 | 78 |
| Falls of such lamps | 0 | 0 | 0 | 0 |
| Ticks of fallen links between undisturbed areas | 0 | 0 | **116** | 0 |
| Signals that were Red for that | 0 | 0 | **6** | 0 |
| Links back after the kill, the freeze and the cut, ms | 505, 251, 212 | 406, 159, 164 | 458, 392, 562 | 443, 363, 269 |
| Links back after `stop` and a start, ms | 423 | 318 | 336 | 423 |
| Gap at the change, which dropped no lamp or link, ms | 207 | 197 | 196 | 204 |
| Valid link values, and violations | 243,712, 0 | 229,926, 0 | 2,218,379, 0 | 2,216,683, 0 |

Signals of sections with trains are not checked for Red, which leaves out one side of each boundary. The needless falls had [three causes](bugs/n-links-fall-between-sound-areas.md), and the last run is from after the first two were mended.
`status` took 0.7 s during the outage, and `events` 3.3 s. In the last run, a host's death left a gap of 129 ms and the repair a gap of 324 ms, and neither dropped a lamp or a link.

## A storm on an overloaded machine

After the last fix, a storm of 180 s at a load of about 380 had 66,189 valid link values, and **the judge reported one as 391 ms old, against a limit of 387**.

The judge dates a link's tick by the reader's stamp of the same tick. But the linker and the stamp's driver have separate scans, and their rows of one tick can be latched at different triggers. Four ticks earlier, the link's row was stored
35 ms before that tick's stamp was even made. With that lead the value was about 356 ms old, so we take the judge to be wrong. The exports cannot prove it, and the judge is unchanged. The simulator, which latches both in one scan, has no such value in 400 storms.
