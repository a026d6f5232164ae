# A3: a client that resumed was not told of another history

The cursor's part was known before, as K10, and the manual stated it. Model-run outside testing of 0.4.0 showed it, and found the ids' part.

## A cursor, once any of its ticks was gone

A bookmark had one digest, of its last one to two hours. If `prune` or `--keep` had taken even one of those ticks, nothing was compared.

It now has 16 digests, of tails of doubling lengths, and every tail that is still whole is compared. They are sums of a hash of each tick and
value, so a value costs one hash for all. A resumed watch also makes its bookmark anew from the ticks that it has just read. So it is
exact again until more ticks go.

Between the floor and the start of the longest whole tail, ticks are kept and cannot be compared. That is at most two thirds of what is kept. No digest of a bounded size can
do for every floor, since `prune` takes any tick, and none can show that a tick which is gone was made again.

So the recorders keep what the client cannot. Each volume's index has, for each stream, the same kind of sum over all of the plan's ticks so far. The sum before any kept tick follows by
subtraction, and outlasts `prune` and `--keep`. With the plan's identity it is the stream's *pedigree*. A watch gets it with its first values, and adds each value that it delivers.
Once any covered tick is gone, a resumed watch compares pedigrees, also if no tick that it saw is left.

An equal plan also vouches for all earlier plans' ticks. At first those were still named `uncompared`, as model-run outside testing showed.

Our first fix compared the client's time of seeing a tick with the recorders' time of saving it. Clocks that were skewed or put back hid another history, or refused a sound cursor. It is deleted.

| Also looked at | Why not |
|---|---|
| Refusing whenever a tick cannot be compared | With `--keep` under two hours, every cursor would be refused. |
| Refusing if the zone's era has changed | So has it after each plain restart, and no disk knows at which tick an era began. |
| A bookmark of each stream in the base, to compare from | It does nothing for `prune`, nor for a client that began between two tails' starts. |
| The recorders' own date of a tick, as a token | Each of the three has its own, and a volume keeps any one of them. |

What is left: a bookmark of 0.4.0 has one chained digest, which nothing can check once its first tick is gone, and the volumes of 0.4.0 have no sums, so those begin after them. An `uncompared` event
names the ticks. To refuse would end every such cursor of a run with a short `--keep` at the upgrade. `rereading.rs` has a test of that.

Bookmarks of 0.4.0 are still read, compared as before, and replaced.

## An event's id

An id passed if its plan's *number* was below the present one, whatever its run. Its plan's identity must now be one of this run's. A
malformed id used to start at the latest tick, and now gets 400.

## Cost

A bookmark has 128 hexadecimal digits where it had 32, and about 30 characters of pedigree, in each line of a cursor and each id. A volume's index and a store's checkpoint get up to 5 bytes for each stream, and its first
tick. They are appended, so the format's number stays. A recorder's answers have one more field. Once covered ticks are gone, a cursor is also refused if history differs only before its first tick, or if another plan has made the same values.

## Tests

`tests/cluster/cursors.rs`, and `client/src/watch/rereading.rs` for every floor of many lengths. `tests/upgrade` resumes a cursor of 0.4.0, and a new one on its volumes.
