# New: the other host's writes keep a dead gateway's Green lit

Open, rank 1. By reading, the release has it too.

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
| Move together the leads of all controllers that share a unit | Probably the cure. The controllers know nothing of units today. |

Until then, the manual asks for units of its own for each paired controller, or a watchdog for each connection. Two hosts that are no pair, and write to one unit, have the same fault, and neither can see the other's map.

## Tests

`crates/lockstep/tests/field/modbus/watchdogs.rs`, whose second test is expected to fail.
