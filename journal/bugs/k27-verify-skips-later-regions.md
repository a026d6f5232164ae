# K27: `verify` did not check the state that was carried in later regions

Known since [regions change at their own ticks](../own-ticks.md).

- **How it showed.** With the old model's text altered so that a hidden sum differed only in the region ahead, `verify` passed.
- **Cause.** A change stored the old model's last state only at the least tick, so there was nothing to compare.
- **Fix.** A change at several ticks also stores the old memories at each region's own tick, and `verify` compares its replay with those.
- **Cost.** One more state for each such change, in plan files of format 8. Changes that 0.5.0 made lack it.
- **Test.** `verify_checks_the_state_that_was_carried_in_the_region_that_is_ahead` in `lockstep/tests/service/far_apart.rs`.
