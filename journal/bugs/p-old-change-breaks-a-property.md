# A property that 0.5.0 had skipped was called broken after a change at several ticks

Found by model-run outside testing of the fix of [K108](k108-named-block-property.md).

- **How it showed.** On a run that 0.5.0 had changed at two ticks, a true property raised an alarm for good, and `verify` exited 1.
- **Cause.** The change had stored no tick for the memories of a property that it did not read. They ran from the least tick, and the variables that they read from a later one.
- **Fix.** Such a memory takes the tick of its region (`client/src/replay/memory_ticks.rs`). If it reads regions that changed at different ticks, no history is worked out across that change, and the property is listed as not evaluated.
- **Test.** `a_memory_that_has_no_stored_tick_takes_that_of_its_region`, beside that code.
