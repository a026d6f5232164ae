# D9: a controller that died as it started hid its saved ticks

Known before as K31, and shown by model-run outside testing of 0.4.0. With the controller down and each recorder restarted in turn, its stream's count was null and `export` failed.

The dead boot's promise kept back all receipts, so the log's last entries were never settled. A recorder that has restarted gives a count only once it has settled all that the best log holds,
since its earlier boot may have served that.

Such a recorder now waits 3 s, and then takes a turn as a writer that adds nothing (`recorder/caretaker.rs`). It promises an epoch of its own, gets a peer's promise, and adopts the log once both hold the same.
Its peers fetch that as they would any better log, and their receipts commit it. The epoch is marked as that of the instance which wrote last, so a standby still knows that it has taken over.

Two other ways failed on paper. A lower bound from the peers' settled lengths misses what only the lost disk's recorder had served. An era would commit the end too, but restarts every linked controller
because one is down.

Cost: a controller that takes over 3 s to read its log back is deposed once by each recorder that restarts meanwhile, and begins that start again.

Tests, in `quorum`: `rule_21_recorders_that_restart_in_turn_count_a_log_whose_writer_has_died_in_its_start` runs with the rule and without. The storms with outages have such deaths too.
