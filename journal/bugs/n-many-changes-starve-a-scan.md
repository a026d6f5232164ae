# New: many Modbus lamps that change at once invent trains without end

Found by model-run outside testing. 0.4.0 has it too.

Twelve heads cleared at once, which took 24 writes of 10 ms before the next read. Their track was substituted, so they all fell, which took as long again: 28 trains in 8 s. The device is slower than the manual
requires, and the gateway says `too slow for its inputs`.

Not tried: to read between the writes. Those that put lamps out would then take longer than their margin allows for, and pacing only the others would still invent a train at each fall.

Test, expected to fail: `many_lamps_that_change_at_once_invent_no_train`, in `crates/lockstep/tests/field/modbus/known_issues.rs`.

## Closed

The mechanism and the tests above were replaced by [the fixed cycle](../modbus-cycle.md). A map whose writes leave a scan no lease is refused. Tests: `a_map_that_leaves_a_time_open_or_misses_a_deadline_is_refused`, and `thirty_lamps_that_change_at_once_cost_no_lease` in `crates/host/modbus/tests/simulation`.
