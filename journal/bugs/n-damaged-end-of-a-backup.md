# New: a backup whose own last volume was damaged could not be brought up to date

Found by model-run outside testing of the fix of [H8](h8-backup-unrestorable.md). It is so in 0.4.0 too. Every later `backup` to that directory failed, and named the volume.

The last volume is made for the backup, so the run has no copy. Its values are what shows that the run goes on from this backup, and to write over it unread could
replace the only record of an abandoned history.

`backup` now compares all that can still be read of it. It also demands that the run passes through the state in which the backup ends, and that every sound volume
of the backup is in one of the run's chains. The state alone would not do, since a model may forget. So nothing that could be read is lost. It costs a look at each volume's index, only after damage.

Tests: `a_backup_whose_last_volume_is_damaged_is_brought_up_to_date` and `a_damaged_backup_is_not_brought_up_to_date_from_another_history`, in `lockstep/tests/service/repeated_backup.rs`.
