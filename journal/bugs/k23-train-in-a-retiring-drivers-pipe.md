# A change retired a driver whose pipe still held a train

Found by model-run outside testing, and [filed as impossible](n-move-drops-the-old-hosts-last-trains.md). A retiring host's `lockstep field` was paused. Its program alone saw a train, long before the change, and that train was never latched.

- **Cause.** `change` asks the retiring hosts just before its decision. They answered with their drivers' last counts, however old those were.
- **Fix.** `change` decides only once each retiring `lockstep field` has counted a scan from after the old plan's last tick. It checks the same before it holds any stream. After five attempts it refuses, and names the driver.
- **Telling a paused driver from a silent program.** To wait for every silent driver would bar the move off a dead sensor, and to count it as a train would invent one. So `lockstep field` holds a second lock on each of its inputs.
  It gives that up when it finds that its program has renewed nothing for 500 ms. A paused process keeps it, and a dead one loses it. Other drivers have no queue.
- **Cost.** The gap of such a change grows by up to one scan of the retiring driver.

## Where a driver retires

A train that only the retiring sensor shows after that last answer is still not latched. We worked out a second question after the decision, whose answer would raise the new ledger's total through a cell of its own, and did not build it.
It would only move the last answer by some milliseconds, and every design has one. The present one lies where the input changes hands: after the old plan's last tick, and before the new plan's first. If the old plan goes on instead, the driver's trains count again.

A program that has been silent for 500 ms, and begins again while its `lockstep field` is paused, is not waited for. Its watch is broken by then.

Tests: `a_train_that_waits_in_the_pipe_of_a_paused_driver_that_retires_is_latched` and `a_move_does_not_wait_for_a_retiring_driver_whose_scans_are_refused`.
