# New: a backup that had waited for another overwrote it

Model-run outside testing saw that one of two overlapping backups may be refused for no reason. Reading found the cause, and a worse case of it.

`backup` read the earlier backup, and then waited up to 0.5 s for its lock. So it could compare the run with a backup that had been replaced meanwhile. If the other command had backed up
a restored run, whose history parts from this one after the backup's old end, both exited 0 and the first one's ticks were no longer in the backup.

It now reads the backup under the lock, which costs one more read of its small files. Two first backups were never at risk: the second one's rename fails.

Test: `a_backup_that_has_waited_for_another_goes_by_what_that_one_has_left`, in `lockstep/tests/service/repeated_backup.rs`.
