# New: `backup --out` on an empty mount point filled the wrong disk, and then failed

Found by model-run outside testing. It was so for a link to an empty directory too, and for `bundle`.

A new directory is written beside its place and then renamed, so that it is there whole or not at all. Nothing can be renamed onto a mount point.

A link is now followed first. A mount point is refused before anything is copied, with the advice to name a directory in it.

Test: `a_backup_goes_through_a_link_to_an_empty_directory_and_a_mount_point_is_refused_at_once`, in `lockstep/tests/service/full_disk.rs`.
