# New: repeats for slow Modbus units starved a scan, with no fault

Found by model-run outside testing of the fix for [units' own watchdogs](n-unit-watchdog-starved.md), which caused it. No release has it.

Six units had a steady head of three coils each, with single writes of 28 ms. A clear track was saved as occupied 16 times in 10 s.

## Cause

A unit that has waited for 250 ms gets its head's other coils before the lit one. A repeat did that by planning anew, and then went on to the next unit, whose head it forgot too. So a cycle wrote two whole heads.

## Fix

The head is written on the spot, and that is its unit's turn. The same case has no substitute, nor has one with four coils and 32 ms.

## Cost

Such a cycle still has one head's writes in place of one write. A head that takes over 100 ms can [starve a scan](n-many-changes-starve-a-scan.md) by itself.

## Test

`the_repeats_of_units_that_wait_long_cost_a_scan_no_more_than_one_head` in `crates/lockstep/tests/field/modbus/watchdogs.rs`.
