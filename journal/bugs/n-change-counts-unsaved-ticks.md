# New: after a change, a stream that had ended counted ticks that it never had

Found by model-run outside testing during the fixes.

- **How it showed.** A stream had ended with 47 values. After a change at tick 240 that did not mend it, `status` and `verify` gave it 240.
- **Cause.** The new plan takes every stream up at K, and both showed where its column had come to.
- **Fix.** Until it has a value again, its count is the end of its last one, which the past gives.
- **Considered.** Beginning it as stopped, as a restore does. But whether it has a value at K depends on inputs that are not latched yet.
- **Test.** `a_change_that_does_not_mend_a_stream_adds_nothing_to_its_count`, in `crates/lockstep/tests/service/endings.rs`.
