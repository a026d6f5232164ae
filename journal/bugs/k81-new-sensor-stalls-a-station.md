# K81: a new sensor stalls the station that is ahead

Found by model-run outside testing of 0.5.0.

- **How it showed.** After a change added a sensor, the station's old signal stood at Red for as long as another station had ever been down.
- **Cause.** The sensor was a new region at the least tick, and a driver's inputs that are ahead wait for those behind.
- **Fix.** A controller's inputs from drivers are a [tie](../what-shares-a-tick.md), as in [K76](k76-new-flag-is-false-for-the-past.md).
- **Test.** `a_new_flag_and_a_new_sensor_begin_at_their_scans_tick_and_no_restore_ties_what_is_apart`, in `crates/lockstep/tests/service/far_apart.rs`.
- **Cost, and what is left.** If a controller has two drivers that are far apart, a new sensor brings both to one tick, since no plan says whose it is. `change` says how long that takes.
