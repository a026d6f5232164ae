# K147: a restored run gave a tick for a command that it lacks

Found by model-run outside testing.

- **How it showed:** A command that was given while a backup was copied kept its tick in the restored run's `events`.
- **Cause:** A backup takes the events last, and the reader believed each note.
- **Fix:** A note's tick is held against the end of its input under its plan, if a restore made the next plan.
- **Test:** `a_command_that_came_after_a_backups_last_tick_has_no_tick_in_the_restored_run`.
- **Cost and limits:** None. The backup itself still lists the tick, which is true of the original run.
