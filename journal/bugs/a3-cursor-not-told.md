# A3: a client that resumed was not told of another history

The cursor's part was known before, as K10, and the manual stated it. Model-run outside testing of 0.4.0 showed it, and found the ids' part.

## A cursor, once any of its ticks was gone

A bookmark had one digest, of its last one to two hours. If `prune` or `--keep` had taken even one of those ticks, nothing was compared.

It now has 16 digests, of tails of doubling lengths, and every tail that is still whole is compared. They are sums of a hash of each tick and
value, so a value costs one hash for all. A resumed watch also makes its bookmark anew from the ticks that it has just read. So it is
exact again until more ticks go.

Between the floor and the start of the longest whole tail, ticks are kept and cannot be compared. That is at most two thirds of what is kept. No digest of a bounded size can
do for every floor, since `prune` takes any tick, and none can show that a tick which is gone was made again.

So a bookmark also has the time at which its last tick was seen. If one tick is made anew, so are all later ones. Once any covered tick is gone, a resumed watch reads when a tick
in the middle of the compared tail was saved, and fails if that is over a second later. The stream's last tick shows how far the recorders' calendar is ahead, which is allowed for.

That is evidence and no proof, so an `uncompared` event still names the ticks. It used to be a warning on stderr, which `/v1/values` lacked.

| Also looked at | Why not |
|---|---|
| Refusing whenever a tick cannot be compared | With `--keep` under two hours, every cursor would be refused. |
| Refusing if the zone's era has changed | So has it after each plain restart, and no disk knows at which tick an era began. |
| A bookmark of each stream in the base, to compare from | It does nothing for `prune`, nor for a client that began between two tails' starts. |

What is left: another history that differs only before the compared tail is missed if the recorders' clocks were put back too, or are behind the client's by more than the restore and
half that tail took. So it is with a bookmark of 0.4.0, or if the zone cannot answer just then. `rereading.rs` has a test that is expected to fail.

Bookmarks of 0.4.0 are still read, compared as before, and replaced.

## An event's id

An id passed if its plan's *number* was below the present one, whatever its run. Its plan's identity must now be one of this run's. A
malformed id used to start at the latest tick, and now gets 400.

## Cost

A bookmark has 128 hexadecimal digits where it had 32, and a time, in each line of a cursor and each id. A cursor that cannot be compared whole is refused if its ticks were made anew with the very same
values. It may be refused wrongly if its own clock was set back, if the recorders' clocks differ, or if they are ahead while the stream stands.

## Tests

`tests/cluster/cursors.rs`, and `client/src/watch/rereading.rs` for every floor of many lengths. `tests/upgrade` resumes a cursor of 0.4.0.
