# New, and open: two needless stops that whole scans cause

Found by model-run outside testing of [counted trains](../counted-trains.md). Both follow from the rule that a tick's values come from one scan of the leader's own driver.

- **Crossed drivers.** If each instance lacks a driver that the other has, neither is the better, and the leader substitutes an input that the standby's driver watches. 0.4.0 does the same. The trains are latched
  once the leader has a reading again. A fix would take that driver's whole scans from the standby, so reports would have to carry every value at every scan.
  Test: `a_leader_that_cannot_hand_over_substitutes_nothing_while_the_standbys_driver_keeps_watch`.
- **A long wait after an outage.** An input that has run ahead on its safe value waits for the rest of its scan, for as long as the outage lasted. 0.4.0 went on at once, with torn scans.
  [The other choices](../counted-trains.md#whole-scans) were worse. Test: `an_input_that_has_run_ahead_of_its_scan_moves_again_within_a_second_of_an_outage`.

Neither gives a wrong value. Two seeded tests make each reading the time of its scan, and let drivers fail at random. Every latched value is a reading from within its lease, or the safe value marked as a substitute, and the streams equal the reference's.
They are `crossed_drivers_give_only_fresh_readings_and_marked_substitutes` and `an_input_that_waits_for_the_rest_of_its_scan_takes_no_old_or_torn_reading`.
