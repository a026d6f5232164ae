# New: `--keep` never cleared the disk of a recorder that a change had taken away

A lead of model-run outside testing, which a test confirmed. Only a recorder deleted volumes, and only from its own shelf. So a host that stayed in service without its recorder kept all that it had had.

Such a host's supervisor now asks the checkers for the floor every five seconds, and drops what is below, one step late (`tools/supervisor/src/former.rs`). The last store stays, at up to about 60 MiB. To delete the whole
disk at the change would give up a copy before its replacement has been read.

Test: `old_ticks_go_from_the_disk_of_a_recorder_that_its_host_no_longer_has`, in `lockstep/tests/service/keep.rs`.
