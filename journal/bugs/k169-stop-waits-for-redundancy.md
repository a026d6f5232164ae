# K169: `upgrade --stop` always exited 1 with unwired standbys

Found by model-run outside testing of 0.5.0.

- **How it showed.** The command had restarted every host, and then waited for a redundancy that had never been there.
- **Cause.** All troubles were alike.
- **Fix.** Each trouble says what is lost: service, a part, a margin or sensors. A stop waits only for what it may have broken. A rolling upgrade passes over dead sensors, as its guide says, where one with no safe value used to halt it.
- **Test.** `a_stop_waits_only_for_what_it_may_have_broken` and `a_dead_sensor_does_not_hold_up_a_rolling_upgrade`.
