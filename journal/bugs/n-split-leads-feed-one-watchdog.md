# New: the other host's writes keep a dead gateway's Green lit

Fixed. It had rank 1. By reading, the release has it too.

## How it showed

One Modbus unit had a lamp of each of two controllers with standbys, and each host led one of them. We killed one gateway as a train entered its track. The other gateway went on writing its own lamp, so the unit was never
unfed for over 14 ms, and its watchdog of 300 ms would not have tripped. The age limit was 500 ms, and each row has eight trials.

| The lamp's standby | Green after the gateway's death, ms |
|---|---|
| takes over, and has a value | 384 to 415 |
| takes over, and has no value | 578 to 625 |
| is paused | over 3,000, when we stopped waiting |

## Cause

A unit has one watchdog, and any write feeds it. A takeover for a dead driver of lamps waits for half the limit, and a new leader waits for half the limit for its first value.

## Options

| Option | Verdict |
|---|---|
| Refuse a lamp with no standby beside an output that has a standby | Built. There one host's death left the lamp lit for good. |
| Refuse every unit with lamps of two paired controllers | Sound, but it refuses an ordinary device with 16 heads. |
| Stop writing a unit while the gateway cannot tell that its other lamps are written | Argued: sound, but each restart of a standby would then drop the neighbours' lamps. |
| Do not wait for a first value after a takeover for a dead driver | Argued: it mends only the second row, and adds a blink to the first. |
| Move together the leads of all controllers that share a unit | We took it for the cure. But leads cannot move together while one standby is down, which is the worst row above. |
| Let the gateway that feeds the watchdog put the other lamps out, unless it hears the other gateway's heartbeat | Built. [The decision](../modbus-two-gateways.md) has the details. |

Two hosts that are no pair, and write to one unit, still have the same fault. Neither can see the other's map, so the manual forbids it.

## Tests

`crates/lockstep/tests/field/modbus/watchdogs.rs`, and `two_gateways.rs` in the Modbus simulation.
