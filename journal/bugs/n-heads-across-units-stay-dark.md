# New: Modbus heads with a unit for each colour stayed dark

Found by model-run outside testing of the fix for [units' own watchdogs](n-unit-watchdog-starved.md), which caused it. No release has it.

With 16 such heads and single writes of 17 ms, no coil was ever lit, and nothing said so.

## Cause

One unit's writes took over 250 ms, so each head had a unit that had waited too long, and began again. The next sweep went unit by unit too.

## Fix

[A head that must begin again has its writes in a row.](n-recycled-connection-starves-a-device.md)

## Cost

All 16 show a new aspect after 1,120 ms. It took 570 when no unit's watchdog was allowed for.

## Test

`heads_with_a_unit_for_each_colour_are_lit_although_one_units_writes_take_long` in `crates/lockstep/tests/field/modbus/watchdogs.rs`.
