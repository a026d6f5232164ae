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
| `changes_under_traffic_drop_no_lamp_of_a_device_that_answers_in_20_ms`, which needs an idle machine | It no longer counts a substitute in the five ticks after a real train. | Looser, and rightly so: the manual says that a train's last ticks may be substitutes. A break in just those ticks would now be missed. |
| The substitutes that `lockstep-bench --changes` counts | A substitute is excused on any input whose sensor has read that value in the last 500 ms, and not only on a track. | Looser. It cannot see a break on an input that usually reads its safe value. A break hits all of a driver's inputs, so the tracks still show it. |
| `set_and_restart_find_a_moved_host_from_a_client_bundle_that_never_heard_of_it` | The hosts that know of the move are paused for 600 ms. | Stricter. |
| `a_home_that_gets_the_lead_with_a_new_log_repeats_no_train_of_the_old_one` | A dead home no longer leads a new plan first, so twelve more seeds kill it after the plan is staged. | As strict. The new seeds keep the scenario. |
| `a_recorder_that_gave_up_on_its_peers_in_a_cut_waits_for_them_again_after_its_catch_up` | Its set-up is shared with two new tests. | The same assertion. |
| The simulator of small machines | Its stalls have a random generator of their own. | The same distribution and limits, but each seed now meets other stalls. |
| Three tests of the paging of a backlog | They were deleted with that code, which was in no release. | No scenario is lost. |
| `an_http_command_ends_at_its_time_out_and_when_its_client_is_cut_off` | It skips itself where the kernel lets only root filter a socket. | As strict where it runs. A skip also leaves out the later checks that need no filter, and fails `.ci/run`. |
| `a_host_that_falls_silent_while_another_restarts_stalls_no_stream_for_a_second` | The host is paused just as the other host's nodes end, and for 6 s. The test also verifies the values. | Stricter, with the same limit. |
