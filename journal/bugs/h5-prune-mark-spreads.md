# H5: a prune mark spread to other zones and histories

Found by model-run outside testing of 0.4.0.

## How it showed

Ticks that nobody had pruned were hidden, even ones that were saved later. It took one of these:

- one disk from an abandoned history that had been pruned;
- a backup of two zones, of which one was pruned further than the other had come;
- a change to fewer zones, after one of them had been pruned;
- a restore on hosts that still had their pruned data.

## Cause

The mark was one number on a shelf, and belonged to nothing. `Shelf::put` raised it for any pruned volume, of whatever chain.
It stayed when the store was replaced. Clients took the highest on any shelf that they could see, before any audit.

## Fix

The file is as it was, but it now belongs to the store beside it, and so to one plan, zone and history.

- No copy of a volume raises it.
- It is deleted before another store is installed, and before a store trades its lineage for one that has not been through
  its last era. That second case is the abandoned disk that is too short to be compared, and so is not set aside.
- Recorders tell it to each other only while they serve, so an empty disk learns it from peers of its own history.
- Clients get it from the status of serving recorders, and no longer from shelves.
- A change, a restore and a backup write it into the first ticks of each earlier chapter, zone by zone. So the next plan
  begins with no mark.
- A fetch prefers a whole copy of a volume to a pruned one. A scrub replaces a pruned copy that the store's mark does not
  account for, which is how the abandoned disk gets its outputs back.

## Designs that we dropped

- **A mark that names the head that was pruned.** `prune` seals a volume that only this disk has. In a deployment the peers go on
  meanwhile, so that head is nearly always left behind, and the mark would lapse. The disk would then fetch the outputs again
  from a peer that has yet to be pruned, and pruning one host at a time would never end.
- **A mark that follows from the pruned volumes.** They are not a prefix of the chain: a volume with only a slow column can be
  pruned after one that cannot. Finding the last takes a walk of the whole chain. And `--before` would no longer be exact.
- **The lowest claim wins.** It hides nothing, but the stranger would go on withholding its copy for good.

## Cost

A recorder's status has one more field, and supervisors no longer answer a question for the mark. Reading an earlier plan's
outputs asks the recorders of the zone that keeps them. A mark that 0.4.0 has already spread stays until `volumes/pruned` is
deleted on that zone's disks.

## Tests

In `recorder/tests/disk/abandoned.rs`, `a_disk_of_an_abandoned_history_does_not_bring_its_prune` and
`a_prune_does_not_reach_a_later_plan_on_the_same_disk_or_a_zone_that_inherits_the_chain` failed before.
`a_prune_outlasts_the_loss_of_each_disk_in_turn` guards what the spreading had been for.
