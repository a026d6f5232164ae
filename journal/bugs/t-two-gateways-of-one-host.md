# Two gateways of one host on one unit left a dead one's Green lit

Model-run outside testing followed the manual, and added a lamp to a unit by a second gateway with `--ahead`. It killed that gateway, and a train entered. The Green stayed for all 5 s that the trial waited, in 2 of 2 runs, while `status` said `healthy`.
On another unit it was out after 291 ms.

## Cause

The first gateway's writes fed the watchdog. The manual said that no gateway could check for a second writer, but each host's registry has the units of all its gateways, and was compared only for seats, heartbeats and scans.

## Fix

`crates/host/modbus/src/rivals.rs` refuses a gateway that would write to a unit beside another of its host, if either has a lamp there. It also refuses a change that would bring that about.

| Case | What is done, and why |
|---|---|
| The other is a predecessor that is ending. | The new one waits for 4 s, which is a second more than the usual farewell. It waits before it takes any seat, since a lamp's wait for its first value would otherwise run out meanwhile. |
| The other dies during that wait. | The wait itself would then strand a lamp that the new map lacks. So the new one waits for the other's watchdog and one time-out too. |
| Both start together. | Each looks again after it has registered, so one or both are refused. |
| A change has dropped all the other's outputs there. | It does not count, so `--ahead` still serves a rename. |
| One has `--instance home` and one `--instance standby`. | They count as two hosts' gateways, as everywhere else. |

We thought of allowing two gateways with the same lamps. The registry has names but no addresses, so a repeater would have passed for its head.

## Cost

A gateway can no longer write beside its predecessor, and one whose predecessor stays for 4 s, as a paused one does, exits 2. A gateway with `--ahead` is refused only after its change, since it cannot know until then which rows are outputs.

## What stays open

A gateway that starts just after another's death does not know of it, and so feeds the watchdog for a lamp that only the old map had. We thought of reading the dead gateway's entry, and did not build that: any other gateway's start or a change removes
the entry, so it would work only sometimes. From reading the code, two names or ports of one device also count as two devices.

## Tests

`crates/lockstep/tests/field/modbus/rivals.rs` has three tests that fail without the fix, and `a_gateway_that_starts_just_after_anothers_death_lets_the_watchdog_put_out_a_lamp_that_it_lacks`, which is expected to fail.
No test forces two gateways to start together.

[One write for all of a unit's lamps](../modbus-one-write.md) has since removed the cause, and these tests with it.
