# Tests that the stewards replaced

[One decision for each host](../leaving-a-strained-host.md) took the place of the notes on punctuality and of the turns at a cut between paired hosts.
The new tests are in `small-machines/tests/leads.rs`, and run the real media.

| Old test | Now | Is it as strict? |
|---|---|---|
| `a_machine_that_keeps_stalling_gives_way_unless_the_other_has_stalled_too` | `a_host_whose_controllers_keep_stalling_gives_way_unless_its_partners_stall_too`, `no_lead_moves_to_a_host_that_is_as_strained` | The promise has changed. One controller that stalled for 40 ms in each second gave way. That costs no tick, and now moves nothing. A host gives way once its median controller is late by 3 ms on average. |
| The three of `punctuality.rs` | `a_host_with_a_slow_medium_gives_up_its_leads_and_has_them_back_once_that_is_mended`, and the unit tests of `medium/strain.rs` | They tested the deleted counts of seconds. |
| The two of `cut_pairs.rs` | `a_cut_link_stalls_no_stream_for_half_a_second_whether_or_not_its_ends_are_partners`, and `control/src/leads/tests.rs` | Stricter: 500 ms for 2 to 11 s. A faulty host is still tried last, and one that lacks a driver never. |
| `an_instance_that_is_cut_off_is_not_elected_for_being_punctual` | `…_for_the_short_stalls_of_its_leader` | Only renamed. |
| Two tests of `node/tests/medium/trust.rs` that write a header by hand | the same | The header has a bulletin, which the second now mutates too. |

[The longer stay](../resting.md#room) changed one of them. The test of a slow medium is now `…_has_them_back_two_minutes_later`. It demanded the leads back within 38 s of the mending, and now demands them away at 105 s and back at 127 s.
It no longer shows that they stay away while the medium is still slow, which `homes_return_to_a_relieved_host_only_once_it_is_calm_and_has_room` does.
