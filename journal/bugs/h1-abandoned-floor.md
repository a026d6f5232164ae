# H1: a disk from an abandoned history brought its floor and its model state

Found by model-run outside testing of 0.4.0.

## How it showed

A copy of a run went on with `--keep`, and one of its disks was put into the true run. All three disks then dropped their early
ticks, and replays began at the copy's state. After a `change`, that state gave a wrong green, and `verify` passed. With two
zones, every tool refused the base.

## Cause

A disk whose logs end below its peers' first entries cannot be compared with them. It is not set aside, but skips ahead, and
adopts a peer's chain to close the gap. `adopt` kept the store's own floor if that was later, by adding a volume that named its
base. The peers adopted that volume, since its cut was theirs.

## Fix

Digests tie a chain to a history only if the logs lead out of it. Across a gap they do not, so a store with a gap now takes the
offered floor, even a lower one. It reads the offered chain down to that floor first, which fetches what its own floor had dropped,
and scrubs afterwards for the chains of earlier plans.

We had thought of checking what the base rests on. A recorder cannot: the base is opaque to it, and rests on other zones too.

Clients still take the latest floor of any recorder. That is sound now, since a recorder serves only once it has no gap.

## Cost

A true disk that had a later floor than its peers, and then fell far behind, loses that floor until the checker gives the next.

## Test

`a_disk_of_an_abandoned_history_does_not_bring_its_floor`, in `recorder/tests/disk/abandoned.rs`.
