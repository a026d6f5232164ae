# With crossed drivers, a watched input was substituted

Found by model-run outside testing. [The first account](n-crossed-drivers-and-long-waits.md) expected that reports would have to carry every value at every scan.

- **Cause.** Values came only from the leader's own driver, and neither instance was the better.
- **Fix.** A report now has each good reading, in room that its cell already had. A leader that has lacked a driver for its whole wait asks for reports at every second tick, and latches the standby's readings.
  They have the same lease of 100 ms, dated by the leader's own challenge. All borrowed readings must come from one trigger of the standby, so no scan is torn.
- **Limits.** If they come too late at most triggers, as on a slow network, the leader substitutes as before. Trying again at once would invent a train at each failure. Inputs with no safe value are not reported, and still stall.
- **Cost.** One more byte for each boolean in a report.

Test: `a_leader_that_cannot_hand_over_substitutes_nothing_while_the_standbys_driver_keeps_watch`, which was expected to fail.

In the simulator, readings that are 70 ms old when they are written are still borrowed, and those of 85 ms are not. The way to the leader takes the rest of their 100 ms, and no reading may be latched after that.
So only a longer lease would help, and that is a promise. `nor_does_it_while_the_standbys_readings_have_little_of_their_lease_left` is expected to fail.

## Two faults of that fix

Model-run outside testing found both. Their tests are in `crates/testing/sim/tests/simulation/watches/loans.rs`.

- **Borrowed inputs of different drivers stalled each other**, since they all had one seat, and so passed for one scan. A report now names each reading's seat, in its state's byte.
- **One pause of the standby ended a loan for good.** A leader that has given up now goes on asking, and borrows again once the readings have been in time at every trigger for 3 s.
