# A second reading of the last test changes before 0.5.0

A model that wrote none of these changes read every line that was removed from a test or a script since `6640bd20`. Changes that only follow a new signature are left out.

| Test or script | Change | Verdict |
|---|---|---|
| `assert_values` in `service/regions.rs` | It begins at the export's first tick, so that it can check a run with a floor. | It was looser, since an export that lacked its first ticks would have passed. It now also demands that this tick is the floor. |
| `Sandbox::store_checkpoint` | It repeats the store until a reader finds the checkpoint. | As strict. It is set-up, and judges nothing. |
| `a_leader_that_is_deposed_before_it_has_a_value_does_not_keep_putting_the_lamp_out` | Its set-up is shared with a new test that is expected to fail. | The same assertions. |
| The simulator's links | They have two age limits, where they had one. | As strict. The earlier limit still applies to every value in the earlier tests. |
| `scripts/check-areas` | It takes the lesser of the two limits from `plan`. | As strict. |
| `.ci/run` | It runs one more deep check, and the tests of real processes no longer run beside the calm trial. | No test is dropped. Those tests now meet less load. |
| `scripts/bench` | It waits for a start as long as that makes progress, and measures for the whole time after the start. | Looser for a slow start, which no longer fails the script. The comparison of values is the same. |
