# Two gateways wrote one lamp in turn

With four causes fixed, the test still failed in 2 of 20 runs at a load of 200 to 260. Traces then showed that the checker mostly counted writes that the design requires.

## How it showed

`no_train_is_missed_or_invented_and_two_gateways_never_fight` failed in 2 of 16 runs on an overloaded machine, and its trial in 2 of 9 at a load of 140 to 170 on 32 cores. It fails if two gateways change one lamp
four times in turn within 150 ms.

## Causes

We had blamed a deposed leader that repeats its Green. The records mostly showed a repeated *Red*. A lamp falls, its standby takes over and lights it, and one more write of the first gateway is then enough.

| Cause | Fix |
|---|---|
| A deposed leader repeated its value in every cycle, for a lease. | It repeats a value once for each confirmation of its lead. |
| A gateway that had just begun to lead repeated the safe value in every cycle, in case a late write of the last leader came. | A fallen lamp rests for 150 ms. The last leader is not relieved meanwhile, and so answers for its own late writes. |
| A lamp that had fallen was written again with a neighbour that fell. | It is left out, while the block has writes to spare. |
| The new [rescue](../modbus-two-gateways.md) took along a lamp that had fallen 125 ms before. | That lamp ends its rest first. |

With the first two fixes, 2 of 9 trials still failed, at a load of 140 to 290. With the third, 1 of 8 failed at a load of about 450, by the fourth cause.

## Tests

`two_gateways.rs` in the Modbus simulation provokes the first, second and fourth cause.

## What the traces showed

Some 55 plain trials, at loads of 40 to 150, had no fight. So we stopped each process of a trial about twice a second, for 40 ms on average, and logged every write with its head's state. Then 14 of 39 trials had fights. We read 15 fights.

| Fights | Cause | Remedy |
|---|---|---|
| 12 | A safe value was sent again after a failed write: a time-out, or the answer after a time-out, which may be the late one. | The design requires that repeat, so [the check was replaced](../replaced-tests/modbus.md#the-check-for-fights). |
| 2 | A new gateway rescued a lamp, forgot that write, and 50 to 70 ms later began to answer for the lamp. | The head remembers its safe value until its rest is over. |
| 1 | During a change, a write took 184 ms to be carried out. The new run's epoch then made the lamp contested, so its safe value was repeated. | Open. |

Two more faults turned up. A deposed leader put out a lamp that it had left safe already, along with a neighbour that fell, so the lamp blinked at ordinary takeovers. Such a lamp is now left out while the block has writes to spare.
And a gateway that stood still just after a send gave its request up without looking for the answer. It now looks first. We found that by reading, and it has no test of its own.

## What is left

A lost write and a write whose answer is late look alike, so the safe value must be sent again, and the lamp can blink twice. So it can if a block has no write to spare, or if an epoch begins and its lead is lost
within a lease and a time-out. The process test still counts those last two as fights, and `a_lead_that_comes_straight_back_blinks_the_lamp_once_at_most` is expected to fail.

With the fixes and the same random stops, 1 of 18 finished trials had a fight. A gateway repeated a safe value after 6 ms on an old connection, while the device kept its times. That trial was not traced. It fits the repeats of a contested lamp.

`chaos` on a line of 120 controllers with standbys, seed 77 and a network of 8 ms also had a fight, at a load of 100 to 270. It was not traced.

We later weighed leaving out that last repeat, for a gateway that has lost the lead before it relieved the other. If it then reports the lamp as written, the other gateway stops answering for a late Green of its own, and goes on vouching.
If it never reports, a late Green of a gateway that has since died is left to a watchdog that this one may feed. Either trades a blink for a Green that is too old, so neither was built.

## The repeat after 6 ms

We traced it at last, with random stops of all processes and each write logged with its head's state. In four trials, each fight that we read followed a failed write, but for one. There a gateway that did not lead had a live value that was the safe one.
It took that write for the start of its own tenure, so it counted the other gateway as relieved, and repeated the value in every cycle while the lamp was contested.

Only a leader's write now relieves the other gateway, and a gateway that does not lead rests between its safe values, live or not. Seven more trials, four of them with stops, had no fight, though an overloaded `change` ended three of them early.
The test is `a_gateway_that_does_not_lead_rests_between_its_safe_values_even_if_its_stream_has_that_value`.

We also built the fix that leaves out the last repeat. `a_lead_that_comes_straight_back_blinks_the_lamp_once_at_most` then passes, and two tests of that repeat fail. A gateway that hears no relief cannot tell the new leader's Green from a dead gateway's late one, so we took it out again.
That second blink comes 150 ms after the first. A quicker one is still possible after a failed write, or if a leader shows a live safe value and loses the lead within a lease and a time-out.

[One write for all of a unit's lamps](../modbus-one-write.md) has since removed the cause, and these tests with it.
