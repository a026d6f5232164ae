# New: a restart of a move's new host drops the trains that only its driver has seen

Open. Found by model-run outside testing. Only the new standby's driver reported 6 trains after the staging. That host was then stopped and started, while the driver ran on. `change` exited 0, and none was latched, in 4 of 4 runs.

By reading, those trains are only in the ports that the host opens ahead, and a start takes those back. The old instances' watch has not broken, so no substitute follows either.

No fix was tried, for lack of time. The driver would have to keep the trains of an input that it has lost, or `change` would have to notice the restart.

`a_train_that_only_the_new_hosts_driver_has_reported_outlasts_that_hosts_restart`, in `crates/lockstep/tests/field/slow_moves.rs`, is expected to fail.

## Since then

[Counting trains](../counted-trains.md) closed this. A driver keeps its count for as long as the same plan may come. No test of it is expected to fail any more.
