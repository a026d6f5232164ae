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

## With one copy old

If one of three copies is an old one, and the hosts lost power, the last tick or two may have been saved although only one disk has them and
no note says so. We first left them out with a note and exit 0, arguing that those disks are byte for byte what any stop of one host after
another leaves. That was a short answer that passed for a whole one, and the two cases need not be alike.

A host that ends in order now copies each recorder's footprint into its store, as `left`. A copy with that mark was taken between two boots, and it is
the last unless a peer knows of a later start. Lone ends count as not saved only if all three stores are such. Otherwise they are in doubt, as with a
host missing. The mark's room is taken at the start, so a full disk gets it too.

The cost is that refusal after a power cut. At first `backup` had no way round it but to start the run. `backup --salvage` now ends each column at its last certain tick, and the refusal names that option.
We did not add a `--to`, which would be a second way to do that, and would cut all columns to the shortest. Nor does a plain `backup` end early by itself: a script would take it for whole, and a restore from it would make saved ticks anew.
To show the lone ends instead is the first bug again. To trust a copy that lacks only the last moments before the cut would spare most refusals, but it is a guess:
the disks of the case above, where two hosts went half a second early, are also those of a copy that was taken in a stall.

Release 0.4.0 marked no stop, so the lone ends on its disks are always in doubt. For a while we exempted those disks, so that a plain `export` of a deployment that it had recorded would exit 0. That was the
short answer again. Every value that a client of that deployment saw is still read with `--to`, and the upgrade test now asks for them so.

## A run on one machine that is read from stand-ins

It was read short if it had been killed and one disk was put back. To ask it for marks refused a run that had filled its own disk, which is H20 again. A killed run has no mark, and one lapses with a failed start or a reader's
half-done recovery.

Each of its stores now has a *trail* in `witness/`: a second footprint, which every commit moves on, a reader's too. A store to which it leads is the last. It is not synced, so it is tied to the machine's boot.
The peers' count of starts was the other idea, but it misses a copy that was taken during the last start. At first a stand-in moved the true trail on, so that a second reader was refused. It now has a copy.

The cost is two writes of 16 bytes for each commit of such a run, which we did not time. After a power cut, its lone ends are in doubt until there is room, or its owner reads it.

The test that was expected to fail took a reading of the true disks for what was saved. Journals have room to spare, so that reading can commit lone ends even on a full disk. It now compares with what outlasts the loss of any disk.

## Tests

`lockstep/tests/cluster/copies.rs`, and the two that call `assert_whole_or_refused` in `rollback.rs` beside it.
On a starved machine the first once waited in vain for the third disk to grow, probably because the controller had already used up its room. It now sets that case up again.
