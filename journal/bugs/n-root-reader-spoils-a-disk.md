# New: `export` as root left files that a recorder could not read

A lead of model-run outside testing, after [H20](h20-full-disk-and-prune.md) had shown the same for `prune`.

Reading a stopped zone recovers it, which may write a checkpoint, volumes or a whole store. They are private, and had the reader as their owner.

A reader who does not own a disk now works on stand-ins, as on a full disk, and so shows [only what is certain](h13-copies-show-unsaved-ticks.md). If a change was
being made when the run stopped, it is refused, since that has to be settled on the disks. To refuse every such reader would have broken backups that root makes.

Test: `a_reader_who_does_not_own_the_disks_leaves_no_file_of_its_own_there`, in `lockstep/tests/service/readers.rs`.
