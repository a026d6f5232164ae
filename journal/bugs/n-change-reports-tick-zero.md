# A change beside a spare input reported tick 0

- **How it showed.** A field input had no reading, and no stream read it. A change of placement printed 0 as its first tick, and `events` recorded that.
- **Cause.** Such a change goes on from wherever each column has ended, and took the least end of all columns.
- **Fix.** `change`, `events` and `model` go by the streams.
- **Test.** `a_change_of_placement_beside_a_spare_input_reports_the_tick_of_the_streams`.
