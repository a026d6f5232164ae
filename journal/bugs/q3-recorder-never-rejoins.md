# Q3: a recorder that was being filled might never rejoin

Two tests paused the checker, as "the floor could outrun a recorder that is being filled". Without the pause, and at a load of 250 on 32 cores, 3 of 16 runs never got
their third recorder back. We had expected the floor. Model-run testing found another cause first.

## It waited for a chain that it could not take

`status` said "copying 0 entries from its peers" for good. A recorder that starts copies each log up to where its peers' were when it asked. One that has skipped entries must also take a
chain, and can take only one that its logs have come up to. If the peers sealed again meanwhile, every chain that they offered from then on was beyond its logs, which stood at their goals.
This needs no `--keep`: any seal will do, and a large zone makes one every ten seconds.

It now starts again once it has stood at its goals for a second, and so copies further. To keep the earlier offers would not do, since logs that skip at different moments may fit none.
The model check and the simulator never have an incomplete store, so their states are as they were.

Test: `a_recorder_whose_archive_stays_incomplete_does_not_let_its_logs_fall_behind_for_good`, in `quorum/src/tests/archives.rs`.
