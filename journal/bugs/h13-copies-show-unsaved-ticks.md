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

## What no reader can tell

- With one host's data missing, an end that one of the other two has may have been saved with the missing one. It is shown.
- If one of three disks is an old one, the last few ticks may have been saved although only one disk has them now, and no note says so.
  They are left out, and come back when the hosts start.
- A backup of such copies has the inputs of the lone end, since it must hold all that may have been saved.

## Test

`copies_show_no_tick_that_only_one_disk_has`, in `lockstep/tests/cluster/copies.rs`. `nor_do_those_of_only_two_hosts`, beside it,
is the first open case.
