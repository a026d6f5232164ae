# A test took it that a prune seals every saved tick

Found by CI, where `a_backup_keeps_the_outputs_that_the_run_has_pruned_since` failed once: a backup that was to be refused exited 0.

- **How we knew.** The test's commands, run 40 at a time, did the same in 2 of 242 runs. Both backups were whole, with 71 ticks that `verify` passed.
- **Cause.** The test ran one tick beyond the backup's end and pruned, so that the run's volume would differ from the backup's. A disk hears that an entry is committed only with its next record, and a prune seals only what its disk knows. In both runs the sealed volume ended at tick 60, and had the very name of the backup's. So the backup could rightly go on.
- **Wrong guesses.** We first suspected a recorder with late times, which a prune does not seal, and then a `run` that had ended before its last tick. The volumes' names ruled out the first, and the saved times the second.
- **Fix.** The test was wrong in its set-up. It now starts and prunes again until every disk has a volume that ends at that tick, ten times at most. Its assertions are the same, and the backup is not repeated. A second reading found it as strict.
