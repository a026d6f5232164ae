# H14: hosts that were put back, or begun again from an old copy, made saved ticks anew

Known before as K6 and K18, and shown on real processes by model-run outside testing of 0.4.0.

- A zone's three hosts were put back from before a change, and the one host that knew of it booted 15 s after them. They had waited two seconds
  for it, and ran the old model over saved ticks.
- All machines were wiped, and `begin` was run from a copy of `bundles` that was older than the first `begin`. The railway began again at tick 0.

The manual said of both that nothing could tell. Waiting for every host at every start would end the first, but a railway must start after a power cut with a host dead.

## What can tell

The contents of the files are those of a power cut, or of the first day. The files themselves are not: a file system gives each a time of birth, which no
tool copies. So `disk.json` and `authority.json` now hold their own (`deploy::Birth`).

- A host whose record is a copy, or names a later plan than it has, holds its recorders back. Two of a zone's recorders decide a change, so it is enough that the
  zone's two other hosts answer, and are no copies themselves. Otherwise every neighbour must. That doubt is stored, and outlasts a restart.
- `begin` invites nobody from a copy, or without the roll that `bundle` now writes ahead. `--moved` is for a directory that was only carried elsewhere.

The record is made anew for each plan. So a copy that is written over the file in place, or a tool that skips unchanged files, brings a birth that is not the file's either.

Renaming a directory keeps its files' births, and so does `cp -al`. But both change the directory's inode and none of its names, so its two times differ. A host takes that for a copy too, in
its data and in a bundle around that. A new owner or mode looks the same. Renaming a directory further up is not noticed.

The time of the last change of the record's own inode was tried first, on paper. A file cannot hold its own, and a second file leaves a moment at which a power cut looks like a restore.

## One copy beside a dead host

That rule stalled a zone when one host's data was moved, or got a new mode, while another host was dead. The copy may be from before a change that it and the dead host decided.

| Idea | Why not |
|---|---|
| Store the directory's mode and owner, and excuse a new one | A restore that also sets the owner would pass for none. |
| Take any one host's word while the other is silent | Two copies would each take the word of a third that slept through the change. |
| Take it if its disk has written the dead one off | That disk may be old too, with a write-off that has ended. |
| Take it if its recorder also serves | This was made, and at first taken back. Model-run outside testing had that host sleep through its own `replace`, which ended a write-off without it. One restored host had forgotten the replacement, joined the old machine, and made 454 saved ticks anew. |

The last is back (`Rejoining`, in `control/src/host/membership.rs`), since [a replacement no longer ends a write-off](n-replaced-host-pairs-with-an-image.md). A recall still does, but the copy's recorder must then ask the linked zones. Model-run outside testing found that a host of two zones still waited, since its sound zone had no write-off. Two peers that serve now do as well.

It stays open if the third was stopped too. That one then cannot know that its disk is not old, and the two have the same files as after the restore of the third row.

`service/files/dead_host.rs` has a test of the start, one for each of the two middle rows, and `a_hosts_data_can_be_moved_while_one_host_of_its_zone_is_dead_and_the_third_is_stopped`, which is expected to fail. `replaced.rs` has the host that sleeps through its `replace`.

## What no node can tell

Take images of the three hosts' whole disks at a power cut, go on, change the plan, and put the images back while every other host is off. Compare that with the
first power cut itself, after which the other hosts stayed dead. Each node that runs has the same bytes on its disk, times of birth included, and gets the same
answers, which are none. So it does the same in both, and in the second it must start. Only the time of day differs, and an outage may last for any time.
The same holds for `begin` from an image of the operator's machine, and for data that 0.4.0 wrote last, which has no birth. A host that knows better stops the zone as soon as it
is back, and a client bundle that has had the change is refused by the old hosts.

## Cost

If the data of two hosts of a zone is restored or moved by copying, their recorders wait for every neighbour, once. A dead one has to be replaced first.
An outside check met that after a plain `mv` to another disk, and found that only the host's log said why. `status` now gives the reason with each such recorder. The wait stays, since a move and a restore leave the same files. `the_data_of_two_hosts_can_be_moved_while_a_host_with_no_recorder_is_dead` shows it, and is expected to fail.
A deployment that is begun from a copy of its bundles needs `--moved`.

Tests: `service/files/copies.rs`, which also has the power cut with a dead host. `hosts_that_are_put_back_as_images_stop_the_old_model_once_they_hear_one_that_knows_better` has what holds for images.
