# K95: a rename joins unrelated stations

Found by model-run outside testing of 0.5.0.

- **How it showed.** Two locks were renamed, and their equations swapped. One station then ran at half its rate for twice the other's outage.
- **Cause.** Every `->` is of one class, so a renamed one got the other station's as its twin, and twins were joined.
- **Fix.** A `->` with no clock and no reset joins nothing once the model has run.
- **Test.** `a_rename_is_proved_at_each_stations_own_tick_and_no_limit_may_end_a_station_at_once`, in `crates/lockstep/tests/service/far_apart.rs`.
