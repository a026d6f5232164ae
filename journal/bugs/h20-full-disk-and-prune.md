# H20: a run that had filled its disk could not be read or pruned, and a prune as root stopped a recorder

Found by model-run outside testing of 0.4.0.

| How it showed | Cause | Fix |
|---|---|---|
| `export`, `verify` and `backup` failed once the run itself had filled the disk. | Reading first gives each store the volumes that it lacks. The stand-in that is used on a full disk linked to the full shelf. | A stand-in has a shelf of its own, with a link to each file. |
| On a full disk, a zone that was older than its neighbours was read without complaint. We found this by reading. | The audit of linked zones had no stand-ins, and was left out when it failed for room. | It has them too. |
| `prune` failed on a full disk. | It sealed a volume first, and wrote each shortened volume beside the old one. | It frees room first, and seals only if it can. With no room for a copy, it writes the mark into the volume and then cuts the file. |
| After `prune` as root, the recorder could not read its files. | They had the caller as their owner. | It is refused unless the caller owns every disk. |

A volume that has its mark and has not been cut yet counts as pruned, so that a prune may still be interrupted. On a full disk the first
volume is cut before there is room to note the tick. If the power fails just then, a scrub fetches that volume again from a peer.

A file system that copies on write may have no room even for the mark, and `prune` then fails as before.

The tests are in `full_disk.rs` and `pruning.rs`, in `lockstep/tests/service`, and
`a_zone_that_is_put_back_is_named_by_a_reader_of_the_stopped_hosts_who_has_no_room_to_write` in `cluster/histories.rs`. Those of a full disk need a mount namespace, and that
of the owner needs root. Each failed before.
