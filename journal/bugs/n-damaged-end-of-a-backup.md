# New, and open: a backup whose own last volume is damaged cannot be brought up to date

Found by model-run outside testing of the fix of [H8](h8-backup-unrestorable.md). It is so in 0.4.0 too.

Every later `backup` to that directory fails, and names the volume. Nothing is lost that was not lost already, and a backup into a new
directory works.

The last volume is made for the backup, so the run has no copy. Its values are what shows that the run goes on from this backup, and not
from another history. To write over it unread could replace the only record of an abandoned history, so we tried no fix in the time that was left. The
closing state in the backup's `past.bin` might serve as the proof instead.

`a_backup_whose_last_volume_is_damaged_is_brought_up_to_date`, in `lockstep/tests/service/repeated_backup.rs`, is expected to fail.
