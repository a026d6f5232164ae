# A repeated backup lost the placements of earlier plans

Found by model-run outside testing. 0.5.0 has it too.

- **How it showed.** `model --at 0 --placement` on a backup failed, once the run's `--keep` had passed that plan and the backup had been brought up to date.
- **Cause.** The backup put back its own chapters and models, which the run had thinned out, but not its placements.
- **Fix.** `keep_starts` puts those back too. It costs nothing.
- **Test.** `plans_below_the_floor_leave_only_their_names_and_a_backup_keeps_them` now asks for the placement, and failed 4 of 4 without the fix.
