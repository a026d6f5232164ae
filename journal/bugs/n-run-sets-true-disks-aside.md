# New: `run` set all three true disks aside

Found by model-run outside testing of [D3's fix](d3-data-from-an-undone-change.md), which caused it.

A run's own files were put back from a copy that was older than a change and had been started once, while the recorders' disks were the true ones. That is no covered fault. `run` took all three disks for those of an undone
change, moved them to `abandoned-1`, and refused to start. Nothing was deleted. A deployment's hosts did the same, each with its own disk.

## Cause

A disk that lacks the last start shows that it and the other files are of two histories, and not which is the true one. The list of starts was trusted against any number of disks.

## Fix

The zone's other disks must bear the files out.

- `run` sets disks aside only if each zone keeps two that have a store of its plan and are not from before its last start. Otherwise it exits 2, and names them.
- A host does so once two other disks of that zone are of no unknown plan. They count if they are its own, or on a host that has its plan and is no copy. Until then that recorder waits, and `status` says why.
- Such a disk now stays in place for a while, so a host no longer takes a succession from it.

The first version judged whole hosts, and counted only neighbours. Model-run outside testing showed that one such disk then stalled a host with two seats of its zone, and that two hosts with one each in
different zones waited for each other. The last two tests of `undone.rs` are those cases.

An empty disk then still counted as one of the two, so a true disk beside two lost ones was moved. A disk now bears the files out only with a store of their plan. A recorder makes an empty one at once, so that has a
mark until it is filled. `a_true_disk_beside_two_lost_disks_is_never_set_aside` failed before.

## Cost

None that was seen: an empty disk needs both peers anyway.

Tests: `the_true_disks_stay_when_a_runs_other_files_are_put_back_from_before_a_change` in `service/change.rs`, and `the_true_disks_of_hosts_whose_other_files_are_put_back_are_never_set_aside` in `service/files/undone.rs`. Both failed before.

## Beside two damaged disks

Model-run outside testing of that found that two stores which had lost their journals passed for sound, since their recorders had yet to open them.

A store now counts only once it has been opened. `run` opens the other stores itself, and only if it has a disk to judge. A host cannot, since its recorders hold them, so it goes by each one's footprint, which appears after the
opening and ends with the supervisor. So a disk from an undone change now waits until both other recorders have started, which they must anyway to fill an empty one.

Tests: `a_true_disk_beside_two_damaged_disks_stays_when_a_runs_other_files_are_put_back` for a run, and `a_true_disk_beside_two_disks_whose_damage_has_yet_to_be_found_is_never_set_aside` for hosts. Both failed before.
