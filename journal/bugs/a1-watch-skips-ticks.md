# A1: `watch` skipped saved ticks, or ended in mid-run, and exited 0

Found by model-run outside testing of 0.4.0. There were four causes. Each turned "I cannot show this" into "there is nothing".

## A chapter of another type did not count

A stream's type grew and shrank again, or was narrowed once. `watch` then jumped over the ticks of the other type, and `export`, `replay`
and the page had holes there. `Timeline::past` left out each chapter whose whole type did not fit the present one, and what was left looked
like a model that had lacked the stream.

A track now has every piece of its name, each with the type that it was saved in. Reading a piece as a type that does not hold it is an
error, and no caller does so:

- `watch` and `/v1/past` print each value in its own type. An event carries that type.
- `export` and `replay` give a column a type that holds all of its values: the union of the ranges, or of the constructors. Where there is
  none, as for `bool` and `int`, the name selects a column for each.
- `watch` prints `stopped` before any ticks at which the model lacked the stream.

One proposal was to convert each value to the present type, and to refuse a value that does not fit. That would have left a cursor stuck for
good behind one old value, which is right and saved. A *running* watch still ends a stream whose type changes under it, as the manual promises.

## A cursor's streams came from the present model alone

A client that was away while a stream was renamed or dropped never got that stream's last values. The names in the cursor now count too.
One that no plan of the run has had is reported as lost.

## A place was first written after 200 ms

`watch --latest --cursor`, killed before that, chose a later tick the next time. A stream's place is now on disk before its first line.

## One host's farewell was the run's, for good

After a `stop` that missed a host, the others counted as ended even once they were back. The next restart of the missed host ended the watch.
The console had the same fault by another rule (A10). Both now use `client::ending`: a farewell holds until that host is heard running, and
a run is over when no host runs and two of each zone have said farewell. If one of those has since closed its connection, the watch first
waits 4 s, in which each is asked again.

## Cost

A watch whose hosts lost power, but for one that was then stopped, now waits for them rather than fail. In Rust, `Event::Values` has a `kind`,
and `print` takes a `Legend`.

## Tests

`tests/cluster/retyping.rs` makes seeded random changes, and checks a live, a lagging and a resuming `watch`, `/v1/values`, `/v1/past`,
`export` and `replay` against values that it works out itself. Its first run found one more fault: a watch from the oldest tick began in an
earlier plan's volumes that were below the floor, and then failed at the gap. `cluster/cursors.rs` and `cluster/endings.rs` have the rest.
