# One dead sensor made `upgrade --stop` from 0.5.0 fail for good

Found by model-run outside testing, in the first fix of K160.

- **How it showed.** The first area restarted and halted, each time, so the later areas stayed on the old protocol.
- **Cause.** With no earlier survey, a leader that read no sensor counted as having no driver. A driver that never mentions a sensor leaves the same trace as none.
- **Fix.** Only a host with no sign of any driver, neither a reading nor a lamp, halts the command. Other unread sensors get the time-out to come back, and are then named. A halt says how to reach the later areas.
- **Test.** `a_stop_with_no_earlier_survey_passes_over_dead_sensors_if_their_driver_has_joined`.
- **Cost.** Such an upgrade takes a time-out longer.

This fix passed over missing drivers too, and [has been replaced](r-stop-passes-over-a-missing-driver.md), with its test.
