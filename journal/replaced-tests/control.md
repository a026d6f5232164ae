# Tests that the control plane's state machines have altered

No test was removed or renamed.

| Test | What differs |
|---|---|
| `a_change_that_gives_up_leaves_the_waiting_nodes_of_another`, and the test of a hold's token in `service/change.rs` | Their hand-made steps name the plan in a `Ballot`. |
| `change_each_file`, in `provision/tests/bundles.rs` | It reads the damaged `disk.json` with `read_record`, since `deploy::Disk` is gone. What a start makes of a damaged record is in the simulator's `one_bad_disk`, and in `service/files/copies.rs`. |
| `no_column_shows_a_change_of_plan_under_any_faults`, and all of `sim/tests/simulation/changes.rs` | Their text, seeds and limits are the same, but the real coordinator and hosts make the changes. So a killed coordinator's hold now lasts its 5 s. The scenario waits for that before it heals. Otherwise a commit that was set to fail came only when a second recorder was lost on purpose. |

## Second reading

Checked against the diffs of `414df224` and `ed0b644e`. The list is complete, and every scenario is kept. The two tests with a `Ballot` are as strict. `change_each_file` no longer sees what a start makes of a
damaged record, which the two tests that are named do see. The cluster's simulator now waits out a dead coordinator's hold before it heals, which drops no fault.

# Tests that the shorter gap at a change has altered

| Test | What differs |
|---|---|
| The two tests in `service/keep.rs` that bound the size of `past.bin` | They add the size of `earlier.bin` before compression. The bounds are the same. |
| The rule `TwoKeepers`, in the control plane's simulator | It has a scenario of its own, `lost_keeper`. In `dead_host` its harm showed so rarely that one more message in each change moved it beyond 3,000 seeds. |
| `a_change_goes_round_a_dead_pair_which_never_runs_again_until_it_is_added_anew` | The retired pair's drivers may write the safe value, and still no live value. A new driver that learns of no other writer writes the safe value after 700 ms, by design. The test asserted that they write nothing, which held only if the retired hosts ended within that time. It failed once on a loaded machine, with just those safe values. |
| `await_step`, in `service/change.rs` | A wait for a recorder's `successor` also ends once its store has become `earlier`. The faster switch often ends the recorder before it has written that file. The wait then lasted until `change` ended, and `a_recorder_that_was_too_late_for_the_last_volumes_serves_without_a_host_that_then_dies` killed its host only after the paused recorder had been written off. |

## Second reading

- The two bounds are as strict, since they count both files before compression.
- `TwoKeepers` is as strict. `lost_keeper` must fail without the rule and hold with it, and `dead_host` must still hold.
- The retired pair's test is looser, and cannot be as strict: a driver that hears from nobody must write the safe value. It still fails on any live value. So a retired machine that is
  still wired to a lamp can drop that lamp while it starts, and cannot light it.
- `46b5da2f` also loosens the benchmark's count of substitutes at a change, which is not listed above. It leaves out a track that is occupied or was within 500 ms, which is 28% to 42% of the time.
  A change that substitutes many tracks still shows. A single needless substitute may not, so a count of 0 means "none on a track that had been clear for 500 ms".
- `await_step` asserts nothing. It now ends the wait sooner, so a fault lands nearer the step that it is meant for.

# Tests that regions with their own ticks have altered

| Test | What differs |
|---|---|
| All of `service/pacing.rs` | The new model has an `assert` that joins the two regions, so that they still share a tick. The scenarios and limits are the same. |
| `assert_sums`, in `service/change.rs` | If `sum` has changed at a later tick than `change` has printed, it goes by the stored tick of `sum`. `service/regions.rs` checks values against the ticks that `change` names. |

## Second reading

- `pacing.rs` is as strict for regions that share a tick. Its earlier model, with nothing between the regions, is now the subject of `regions.rs`.
- `assert_sums` still checks every value, with one switch at one tick. It no longer ties that tick to the printed one, and cannot, since that may be another region's. `regions.rs` ties each region's
  values to the tick that `change` names for it.
