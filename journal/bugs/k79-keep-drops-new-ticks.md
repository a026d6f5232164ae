# K79: `--keep` drops a removed station's newest ticks

Found by model-run outside testing of 0.5.0.

- **How it showed.** Under `--keep 20s`, all ticks of a lagging station were gone within 10 s of the change that removed it.
- **Cause.** The floor was `--keep` below the least tick, which leaps when the last region is dropped.
- **Fix.** `checker/age.rs` counts back through the editions, and leaves each such leap out. It needs no date.
- **Test.** `a_dropped_station_that_was_behind_keeps_its_last_ticks_until_they_are_old`, in `crates/lockstep/tests/service/far_apart.rs`.
- **Cost, and what is left.** The other regions keep their lead's worth of ticks for one more period of `--keep`. The first version of the test passed without the fix: it waited for the floor to pass the station's end, and the harm is done when the floor reaches it.
