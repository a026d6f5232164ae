# Tests that the control plane's state machines have altered

No test was removed or renamed.

| Test | What differs |
|---|---|
| `a_change_that_gives_up_leaves_the_waiting_nodes_of_another`, and the test of a hold's token in `service/change.rs` | Their hand-made steps name the plan in a `Ballot`. |
| `change_each_file`, in `provision/tests/bundles.rs` | It reads the damaged `disk.json` with `read_record`, since `deploy::Disk` is gone. What a start makes of a damaged record is in the simulator's `one_bad_disk`, and in `service/files/copies.rs`. |
| `no_column_shows_a_change_of_plan_under_any_faults`, and all of `sim/tests/simulation/changes.rs` | Their text, seeds and limits are the same, but the real coordinator and hosts make the changes. So a killed coordinator's hold now lasts its 5 s. The scenario waits for that before it heals. Otherwise a commit that was set to fail came only when a second recorder was lost on purpose. |
