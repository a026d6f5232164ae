# Tests of `upgrade --stop`

[Each host now remembers its drivers](../bugs/r-stop-passes-over-a-missing-driver.md), where the command used to.

| Test | What has changed |
|---|---|
| `a_stop_that_is_given_again_restarts_the_drivers_and_succeeds_only_if_they_have_joined` | It dropped its driver after a stop had succeeded, and demanded exit 1 of the next, in which no host restarts. That is [a needless halt](../bugs/s-restart-forgets-a-lost-driver.md#the-same-regression-with-no-restart). That stop's own command for the drivers now ends the driver. The test demands exit 1 with the same words, both of that stop and of one more. |
| `a_lamp_that_may_never_have_had_a_driver_fails_a_stop_only_after_the_last_area` | It let a stop succeed with its lamps named, and then demanded a halt for those lamps, which is needless in the same way. It now demands the same halt first, and the same success after it. |
| `a_stop_fails_each_time_if_one_driver_of_several_has_not_come_back` | It is new, for a driver of sensors and for one of lamps. It demands exit 1 after a further restart too. |
| `a_stop_waits_only_for_what_it_may_have_broken` | It once demanded that unread sensors fail a command that has seen no earlier survey, and pass one that has. The machine no longer judges that. A missing driver now fails both commands here, and the row below has the old demand. |
| `a_stop_with_no_earlier_survey_passes_over_dead_sensors_if_their_driver_has_joined` | It demanded the false exit 0. `a_stop_passes_over_sensors_that_are_known_to_have_been_dead_and_over_no_others` demands exit 1 where nobody knows, and exit 0 after a restart with no bequest, with one, and when given again. |
