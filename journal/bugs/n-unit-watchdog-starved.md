# New: repeats starved a unit's watchdog, and lit Green beside its Red

Found by model-run outside testing. 0.4.0 has it too.

Four units shared a device, each with twelve requests and a watchdog of 600 ms. With no fault, each went a second with no write. Its watchdog lit Red, and the gateway repeated Green beside it, about 110 times in 10 s.

## Cause and fix

Repeats went in the order of their addresses, and the time with no writes was kept only for the whole device. Units now take turns. No coil of a head of several requests is lit, or repeated, if its
unit has waited over 250 ms since another of its coils was turned off. That head is first written anew.

We weighed writing all of the unit's heads anew, as after a pause of the whole device. That takes so long that the next unit is due, and the scans would never get their time.

## Cost

Only where the units' turns take over 250 ms: a cycle's repeats then write [one whole head](n-repeats-starve-a-scan.md), and a change of aspect writes all of its head's coils.
A device that was too slow for its inputs already loses more readings. With 48 requests of 5 ms and a unit that was busy at times, three runs of 12 s had 9, 12 and 11 spells of substitutes, against 8, 5 and 7 before.

Tests: `crates/lockstep/tests/field/modbus/watchdogs.rs`.
