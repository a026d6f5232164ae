# H8: `backup` and `verify` exited 0 on a backup with a lost or damaged volume

Found by model-run outside testing of 0.4.0. This is the half about volumes. The other is a missing `past.bin`.

A repeated backup stopped at the first volume whose file existed, so it never saw that an older one was gone or damaged. `verify` read only
the parts with values, while a restore checks whole files.

`backup` now walks every chain, reads each volume back from the backup, and fetches again any that is unsound. It fails if the run no
longer has that. `verify` of a backup reads every volume whole first. Both then cost a read of the whole backup, which a repeated backup
had been spared.

`a_backup_makes_good_its_own_lost_and_damaged_files_or_fails_and_verify_finds_them`, in `lockstep/tests/service/repeated_backup.rs`,
failed before for each of the two commands.
