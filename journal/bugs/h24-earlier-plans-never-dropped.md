# H24: with `--keep`, earlier plans were never dropped

Found by model-run outside testing of 0.4.0. Each change added its model, two states and a row for each column to `past.bin`. It also left the files of all hosts,
and a copy of that `past.bin`, on the shelves of the first zone. Nothing took either away.

| What | Goes when | What stays, and for whom |
|---|---|---|
| A chapter's columns and closing state | the next change, backup or restore after the floor has passed all its heads | Its place, identity and heads, by which hosts count plans and clients know event ids. Each column's last ticks in each of its types, for cursors. |
| An edition's text and first state | the same, once the floor is in a later edition | Its tick, time and hash, for events. |
| The volumes of an earlier plan's files | the floor moves, if they are older than the store and than the present plan's | All that a change under way has brought. A late host fetches only the latest plan. |

No format changes, but 0.4.0 cannot list the events of a past that has been thinned. A backup that has the dropped ticks keeps its own chapters and editions.

`past.bin` cannot shrink between changes, since its checksum is what tells every client of a new plan. So the plans since the floor as it stood at the last change stay whole until
the next one: in ten quick changes at 16 controllers, the file grew from 61 to 216 kB. That is still open, and `plans_below_the_floor_leave_only_their_names_with_no_further_change` is expected to fail.
The file never grows between changes.

## Tried: thinning it as the floor moves

A prototype thinned a live run's `past.bin` by the code that a change uses, and listed it anew in `settings.json`. The change was at tick 129, and the floor at 350. The file shrank, the run went on, and:

- A running `watch` took the new checksum for a new plan, and failed between the two files. One file that kept its first checksum would mend that.
- With the disks then put back to about tick 160, `export` exited 0 with no row, `verify` reported a lost volume, and `backup` was refused. `past.bin` holds for every history of its plan, and a floor for only one.
  This is [H1](h1-abandoned-floor.md) again, and the earlier model's text is gone for good.

So it was dropped. A safe fix keeps each model and state in a volume whose reach is its last tick, which the floor of each history then deletes. That changes the format of `past.bin`, and has every
reader fetch models from the hosts. It has not been built.

Tests: `plans_below_the_floor_leave_only_their_names_and_a_backup_keeps_them` and `a_host_that_is_late_by_plans_which_have_been_dropped_follows_the_last`, in `lockstep/tests/service/keep.rs`.
