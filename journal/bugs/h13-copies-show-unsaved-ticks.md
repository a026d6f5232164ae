# H13: copies of a stopped deployment showed ticks that were never saved

It was known as K9. Model-run outside testing of 0.4.0 showed it on real processes.

## How it showed

Two hosts lost power half a second before the third. `export` of copies of their data showed ticks that only the third disk had.
That disk was then lost, the hosts went on, and those ticks got other values.

## Cause

Reading a stopped zone recovers it, which commits the best log with its uncommitted end. On the true disks that makes the end saved.
On copies it does not, and a reader cannot know which it has.

## Fix

For a deployment, a reader now shows only what outlasts the loss of any one disk: what the two best copies of a log share, or what
any disk or host has noted as committed. Recovery is as it was, so the rest stays on the disks, and `bundle --from` goes on with all its inputs.

After one recovery the three copies are alike, and a second reader would show everything. So the first leaves `store/lone-ends`. The
note holds while the logs end where they did, and a recorder that runs on the disk deletes it. We first meant to read from stand-ins
in memory, and leave the copies untouched. That takes up to 180 MB for each zone, for all zones at once in the audit.

## With one host missing

An end that one of the other two has may have been saved with the missing disk, or may yet be lost with its own. No reader can tell. We
first showed it, which could be false, and to leave it out could be short. So `export`, `replay`, `watch` and `backup` now exit 1 if
such a tick is asked for, and name the `--to` that is certain. Two copies of different epochs prove nothing by what they share, since the
missing one may outrank the second.

`verify` counts the lone ends, because a value on two disks may rest on an input that was on the missing one. A backup of three copies had
the lone end's inputs, and now has none. A reader's stand-ins, on a full disk, are copies too, and had the same fault.

The cost is that refusal. It is likely after any stop, for a model of many controllers.

## What no reader can tell

If one of three copies is an old one, and the hosts lost power, the last tick or two may have been saved although only one disk has them and
no note says so. Those disks are byte for byte what a host leaves that went down earlier, as in any stop of one host after another. The ticks are
left out with a note on stderr, and come back when the hosts start.

## Tests

`copies_show_no_tick_that_only_one_disk_has` and `nor_do_those_of_only_two_hosts`, in `lockstep/tests/cluster/copies.rs`.
