# A9: readers failed at a change, and `watch` failed or hung at a run's end

Known before in part, as K29. Model-run outside testing of 0.4.0 found the rest.

| What happened | Cause | Fix |
|---|---|---|
| `watch`, `export`, `replay`, `verify` and `backup` exited 1 with "the plan has just been changed; try again". | They asked the old plan's recorders. | They begin again on the new plan, as long as nothing has been printed. `export` and `replay` hold back their first MiB for that. |
| So did `/v1/past`, and `/v1/values` from the latest tick, with 503. Later outside testing found that. | The first fix was for the commands alone. | The console begins the request again too. |
| A `watch` failed when `run` was killed in a change. | Only a new client saw that change through. | It opens the run again when the disks say so. |
| A `watch` failed when two hosts lost power and the third was stopped. | One farewell ended the run. | [It takes two](a1-watch-skips-ticks.md#one-hosts-farewell-was-the-runs-for-good). |
| A `watch` of a deployment never ended after an input file's last tick. | Hosts stay up, and it did not look at the limit. | It does. |

My first fix for the killed run opened it again before reading the disks. That failed once in 23 tries: the recorders were still dying, and an open does not wait
for their disks.

A `replay` that has printed over a MiB, and then comes to the present model just as that is changed, still fails and says so.

`tests/cluster/readers.rs` and `cluster/endings.rs` show all but the killed run, whose moment lasts a few milliseconds. `service/files/decided.rs` puts the files of that moment together.
