# New: after a driver's outage, its records were torn for good

Found by model-run outside testing. 0.4.0 has it.

- **How it showed.** One field of a record had a safe value, and the other none. The driver started 3 s late. From then on the two came from scans 3 s apart, and about 300 saved outputs said "clear, with 8 axles".
- **Cause.** The first field ran on with substitutes. Inputs that are ahead waited for their scan only within a buffer's length, as any further ahead meet the others in no stage. But a record is also read whole by clients and lamps.
- **Fix.** The parts of a record or array wait at any distance.
- **Cost.** After such an outage, the record's other fields stand still for as long as it lasted, and so do that driver's inputs that are level with them.

Test: `a_record_is_whole_again_however_far_a_field_has_run_ahead`, in `sim/tests/field.rs`.

## Still open: separate inputs that no equation joins

Four promises cannot all hold for them: the one with a safe value runs on, the other is not made up, no input takes ticks faster than its clock, and every stream moves again soon after a fault. Whole scans need one of those to go.

To wait at any distance is a smaller change than the fix above. But a mended thermometer would then stop its driver's track circuits for as long as it had been broken. No stream depends on both, so none can mix the two scans, and we left it.
An `assert` on both can still be reported as broken. `so_is_a_scan_of_inputs_that_no_equation_joins` is expected to fail.
