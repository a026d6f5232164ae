# H3: one flipped bit, a stop and a resume lost saved ticks on all three disks

Found by model-run outside testing of 0.4.0.

## How it showed

One recorder had a volume that only it had sealed, and a bit flipped in it. It sealed another, and the run was stopped and
resumed. The two sound recorders then gave up their own chains for the one with the hole, and trimmed their logs.

## Cause

A chain counted as flawed only if a volume turned out to be lost while it was being fetched. Only the process remembered that, and
the head was put on the shelf anyway. After a restart there was nothing to fetch, so the chain passed for sound.

## Fix

`store/offers.rs` reads every volume of an offered chain from the store's own shelf, from where the two chains part, before the sealer
hears of it. The verdict is made anew in each process, so `has_met_flaw` is gone.

- A chain with a hole is not even shelved unless the store lacks entries that it has. Otherwise a change could find its head
  there, and take the rest for granted.
- It is adopted only to close a gap, and only if no sound offer will. Refusing it always would keep an empty disk out for good
  once a volume is lost everywhere.
- Leaving a chain used to clear every report of damage, also for volumes that both chains share. Now it asks for a scrub, which
  drops only the reports that it does not meet again.
- A chain in which a column is behind the store's own, or before the tick at which the plan begins it, is refused. A recorder
  with a wrong opening had spread its volume that way (H4).

Our first plan was to tell shared volumes by reading their numbers from their files. That fails just when a shared volume is lost, and
the zone's chains would then never have come together again. So the walk now gives each link's number.

## Cost

Each adopted volume is read once more, usually from the cache. An empty disk reads all that it has fetched, as it did before.

## Tests

The first four in `recorder/tests/disk/replacements.rs` failed before.
