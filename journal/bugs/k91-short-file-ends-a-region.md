# K91: an input file that ends too soon stops the region that is ahead

Found by model-run outside testing of 0.5.0.

- **How it showed.** The change was made, one station never saved another tick, and `status` said healthy.
- **Cause.** The new last tick was compared only with the least group's tick.
- **Fix.** It is compared with every group's.
- **Test.** `a_rename_is_proved_at_each_stations_own_tick_and_no_limit_may_end_a_station_at_once`, in `crates/lockstep/tests/service/far_apart.rs`.
