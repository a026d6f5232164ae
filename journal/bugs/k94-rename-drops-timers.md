# K94: a rename is refused after a change at two ticks

Found by model-run outside testing of 0.5.0.

- **How it showed.** Two stations' tick counters were renamed. The change was refused, and its draft began both afresh.
- **Cause.** The proof compared the two counters, which are of one class, at different ticks.
- **Fix.** Memories of different groups are compared in a state at one tick, and those of one group also in the present state. The fix of [K77](k77-change-checks-a-past-state.md) alone would have made this bug show at every such rename.
- **Test.** `a_rename_is_proved_at_each_stations_own_tick_and_no_limit_may_end_a_station_at_once`, in `crates/lockstep/tests/service/far_apart.rs`.
