# K76: a new `valid` flag is false for past ticks

Found by model-run outside testing of 0.5.0.

- **How it showed.** A change gave a flag to an input of the station that was ahead. The flag was committed as false for about 500 ticks that had true readings.
- **Cause.** No equation joins a flag to its input, so the flag was a new region, which begins at the least tick. The engine fills in false while a flag is behind.
- **Fix.** A flag and its input are a [tie](../what-shares-a-tick.md), and a change joins every tie that the new plan adds.
- **Test.** `a_new_flag_and_a_new_sensor_begin_at_their_scans_tick_and_no_restore_ties_what_is_apart`, in `crates/lockstep/tests/service/far_apart.rs`.
- **Cost, and what is left.** The cross-checker is now also told the group of each new column, since it does not have the new field declarations.
