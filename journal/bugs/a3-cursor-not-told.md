# A3: a client that resumed was not told of another history

The cursor's part was known before, as K10, and the manual stated it. Model-run outside testing of 0.4.0 showed it, and found the ids' part.

## A cursor, once any of its ticks was gone

A bookmark had one digest, of its last one to two hours. If `prune` or `--keep` had taken even one of those ticks, nothing was compared.

It now has 16 digests, of tails of doubling lengths, and every tail that is still whole is compared. They are sums of a hash of each tick and
value, so a value costs one hash for all. A resumed watch also makes its bookmark anew from the ticks that it has just read. So it is
exact again until more ticks go.

What is left: between the floor and the start of the longest whole tail, ticks are kept and cannot be compared. That is at most two thirds of
what is kept, and `watch` warns with those ticks. No digest of a bounded size can do for every floor, since `prune` takes any tick. A sum kept by
the recorders for what they drop would, but that changes what is stored.

Bookmarks of 0.4.0 are still read, compared as before, and replaced.

## An event's id

An id passed if its plan's *number* was below the present one, whatever its run. Its plan's identity must now be one of this run's. A
malformed id used to start at the latest tick, and now gets 400.

## Cost

A bookmark has 128 hexadecimal digits where it had 32, in each line of a cursor and each id.

## Tests

`tests/cluster/cursors.rs`, and `client/src/watch/rereading.rs` for every floor of many lengths. `tests/upgrade` resumes a cursor of 0.4.0.
