# Two gateways wrote one lamp in turn

It is still open. Four causes are fixed, and the test then failed in 2 of 20 runs, four to six at once, at a load of about 200 to 260.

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

## What is left

A write of the safe value that has timed out must be sent again, although it may have been carried out. If the other gateway lights the lamp between the two, the lamp blinks twice. So it does if a block has
no write to spare, or if the lead moves twice within a lease and a time-out. The process test would count any of those as a fight.

The records of those last failures were not kept. One hit many lamps at once, which fits a rescue that timed out and was sent again. In a trace of overloaded trials, most repeats after a failed write were rescues.
We have not tried to read the lamps back before such a repeat, or to let a lost rescue rest. Resting would keep a dead gateway's lamp lit for longer when a write is lost too.
