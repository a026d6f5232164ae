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

## The peers outran it

With that fixed, 11 of 20 runs at a load of 260 still failed, most at "copying 3078 entries". A recorder can take its peers' logs only once it has their latest chain, and it fetches at the lowest
priority. With `--keep 1s` the checker sealed two or three volumes for each second of ticks, and a recorder with a gap asked for more itself. On slow disks the checker also fell behind without limit, since each round
stored every checkpoint that had come due in the last, and so the floor stood.

- With a `--keep` of under a minute, a round now stores only its last checkpoint, and only one a minute while a recorder is starting. The floor then waits too, within the three minutes that a disk needs room for.
- A recorder asks for a seal only once its peers' chains have stood still for a second.

A host so starved that it cannot fetch a volume between two of a zone's own seals would still not catch up. The two tests, in `service/keep.rs` and `service/hosts.rs`, no longer pause the checker.

Without the pause, 8 of 8 runs of the second passed at a load of 115. At 490, 9 of 16 gave up waiting for the floor, with supervisors that did not answer and a checker that was too slow.
