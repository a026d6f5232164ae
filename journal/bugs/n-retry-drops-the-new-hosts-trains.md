# New: a move's second attempt dropped the trains that its new host had seen in the first

Found by model-run outside testing of [an earlier fix](n-move-drops-the-new-hosts-trains.md). Only the new standby's driver reported 6 trains after the staging. The old standby's supervisor was paused, so `change` tried again. None was latched.

The ports that held them went with the attempt. A host now reads their trains before it gives them up, and judges them with those of the next attempt at the same plan. Readings between two attempts are still ignored, and the driver is told so.

`a_train_that_only_the_new_hosts_driver_has_reported_outlasts_an_attempt`, in `crates/lockstep/tests/field/slow_moves.rs`, failed before.
