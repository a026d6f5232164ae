# A lamp that awaited its first value could outlast the limit

A model-run review found this by reading [the last fix](s-late-value-outlasts-the-watchdog.md). Model-run outside testing then showed the first case on real processes.

## How it showed

1. A lamp's stream stalled, and its host then died. The new leader wrote the unit's other lamps, and had no value of that one. Under a limit of 1,000 ms and a watchdog of 300, Green lasted 1,009 to 1,274 ms.
   Under the default limit it lasted up to 541 ms.
2. A sole gateway restarted, and had no value of one lamp, as after its host's own restart. In the cycle's simulation that Green outlasted the limit by 91 ms. On real processes, the new gateway fed the watchdog for 147 to 170 ms before it wrote that lamp.

## Cause

A lamp is `Turn::Awaited` until its first value: for half the limit under a new leader, and for 200 ms under a new driver. The cycle saw `Duty::Leave`, as for a lamp that the other host tends, and its writes of the
unit's other lamps fed the watchdog. A new leader bounded that by the lamp's planned age, and a new gateway not at all.

## Fix

All that is known of such a lamp is that it lasts until the watchdog trips after the last gateway's last write.

- A lamp is *inherited* from when its instance leads until its first write. The unit's writes then wait for a heartbeat from after the takeover. Without one, the lamp is put out with the write that the watchdog needs. That time runs from
  the last heartbeat, and no longer from the new leader's own last write. If it was over before the takeover, while the new leader fed the watchdog for its own lamps, the writes wait for 100 ms.
- A new gateway counts a lamp of its own as late until it has a value for it. The unit's first write waits for 60 ms at most, and then carries that lamp's safe value.

## What was tried

| Attempt | Result |
|---|---|
| Only count the lamp as left alone as soon as its instance leads. | By reading, that leaves two ways to feed the watchdog: within a lease of the last heartbeat, and for the gateway's own lamp before the takeover. The fix closes the first, and no longer lets the second put the rescue off. |
| Keep a lamp that was on time lit for longer than the watchdog's time. | We had dropped the first attempt for want of that. But the new leader sees the same of a lamp that was on time as of a late one, so it cannot keep both promises. That needs ages in the heartbeat. |
| Hold a unit's writes for as long as a new gateway awaits one of its lamps. | The watchdog then puts out the sound neighbours. |
| Put the lamp out at once if that time was over before the takeover. | A lead leaves a dead gateway only after half the limit. Model-run outside testing saw a fall at 21 of 21 such deaths under a limit of 1,000 ms, and at 8 of 11 under 700, where there had been none. With the wait of 100 ms, there was none in 10 under either. |
| Give such a lamp its safe value with no wait. | Argued. It would blink a lamp whose value comes a tick after its neighbour's. |

We guessed that a living gateway's heartbeat would keep an inherited lamp lit for good after a switch. In the simulation it did for 200 ms, and not for 600. By the code, a deposed gateway with lit lamps stops vouching soon after its last write.

## Cost

After a host's death, a raised limit no longer lets a lamp on a shared unit outlast a takeover that is slower than the watchdog, as it never did for a lamp with a unit of its own.

We ran three hosts on real processes, with a limit of 1,000 ms and a watchdog of 300, and lamps up to two wires from their sensors. An ordinary trial switched the lead, killed the leader, killed its host or restarted its gateway.
Half of them had split leads. Both builds ran side by side.

| Trial | Before | After |
|---|---|---|
| Ordinary trials with a fall, as the machine's load fell to 40 | 0 of 72 | 0 of 72 |
| The same at a load of up to 530 | 11 of 116 | 14 of 104 |
| Green after a sensor's last scan, if its host then dies (the builds ran in turn) | 1,058 to 1,375 ms | 714 to 960 ms |
| Such deaths at which the sound neighbour fell | 0 of 8 | 2 of 8, and 6 of 8 at a load of up to 530 |
| A sole gateway's first write, until it has put out a lamp with no value | 147 to 170 ms | 0 ms |

So a stall and a death together may now cost the unit's other lamps a blink. We suppose that the dead gateway's writes had been waiting already, so that the watchdog trips sooner than its last heartbeat suggests. We did not trace that.

## What is left

A lamp that was already late when its gateway died can still outlast the limit if the other gateway fed the watchdog before its own instance led that lamp, or on a heartbeat from just before that death. The known issues have that case. We found it by reading.
Also by reading, a gateway that restarts in a gap of all its streams has spent its 60 ms before the first value comes, and blinks a lamp whose value is a tick later.

## Tests

In `late_values.rs` of `crates/host/modbus/tests/simulation`, the two tests whose names end in `of_which_it_has_no_value` fail without the fix, and so does `a_new_leader_that_has_fed_the_watchdog_for_its_own_lamp_does_not_wait_the_longer_for_that`.

`a_new_leader_keeps_a_lamp_that_was_on_time_lit_until_its_first_value` was wrong, since it asked for a Green 380 ms after a death under a watchdog of 271. Its replacement has the same times under a watchdog that allows them, and a shorter wait under
the old one. The simulation's checker now lets a restarted gateway's first write give the safe value to a lamp that it would otherwise leave.
