# K19: Units that die together invent a train on a sound unit

Found by CI. [The earlier entry](n-slow-answer-lengthens-waits.md) has how it showed, and the attempt with shorter waits, which kept a Green lit.

## Cause

A serial line carries one request at a time, and a dead unit holds it for a time-out. Until a unit is asked, nothing tells it from a sound one. So in any order of asking, the sound one may wait a time-out for each other unit.

## Fix

A map is refused if that wait could bring a substitute on an input that has a safe value. We had first argued that this would refuse a gateway with four units that time out in 30 ms. That compared the wait with the lease of 100 ms,
but a substitute comes only after 180, or 320 with a standby. That gateway waits 136 ms at most. The rule that withheld scans while units died is gone, since it only kept one substitute from becoming two.

It costs long lines: with answers of 5 ms and time-outs of 30, a device may have five units with a write and a read each, or six with only a read. A gateway on each host allows more.

Model-run outside testing then starved a sound unit on an accepted map. Each real time-out ends about 1.1 ms late, so the connection was given up as silent just before the last unit's turn, and the scans began again in the old order.
Late wake-ups no longer count as the connection's silence, a reset puts the scans of units that have not timed out first, and the bound has 2 ms for each time-out.

## Tests

`time_outs_that_end_late_keep_no_sound_unit_from_its_turn` in the simulation. A case of `a_map_that_leaves_a_time_open_or_misses_a_deadline_is_refused` in `crates/lockstep/tests/field/modbus`. In the simulation, `however_the_others_die_a_sound_units_reading_is_no_older_than_its_map_was_accepted_for` checks the bound.
