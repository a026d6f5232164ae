# H7: a repeated backup dropped outputs that only it still had

Found by model-run outside testing of 0.4.0.

After a `prune` of the run, `backup` to the same directory exited 0, and the backup's streams then began at the prune.

The backup took the run's chapters as they were, and its comparison left pruned ticks out. It then deleted its own last volume as
spare. Any pruned volume that it fetched also put the mark on its whole shelf ([H5](h5-prune-mark-spreads.md)).

A backup now keeps the first tick that it had for each stream. It compares from there, and reads every volume back to see that it
has those outputs. If the run has pruned ticks that the backup needs in order to go on, it is refused and stays as it was. That
covers a prune beyond the backup's end, and one of the volume that was to replace the backup's last.

We looked at grafting the backup's last volume onto the run's chain in that second case. The names of all later volumes would
change, and with them every checkpoint's footing. So it costs a new backup directory, unless a backup is made before each prune and
the prune stays a volume short of it.

`a_backup_keeps_the_outputs_that_the_run_has_pruned_since`, in `lockstep/tests/service/repeated_backup.rs`, shows it.
