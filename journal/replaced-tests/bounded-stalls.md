# Tests that changed when time-outs were bounded

These tests of `quorum` asserted the long time-outs that [dropped lamps](../bounded-stalls.md). Each now asserts the shorter one.

| Was | Is |
|---|---|
| `a_leader_that_gets_no_datagram_for_300_ms_stays` | It stays for 100 ms, and is replaced within 180. |
| `a_strained_leader_that_dies_is_replaced_as_soon_as_any_other_only_in_an_outage` | `only_a_strain_on_both_hosts_lengthens_the_time_out_beyond_the_cap` |
| `strained_recorders_are_slow_to_suspect_and_quick_to_join_one_that_is_not` | `no_stall_of_the_standby_or_of_recorders_moves_the_lead`. A recorder no longer heeds its own strain. |
| `a_strained_leader_may_rest_and_a_lack_on_either_side_of_a_strain_must_last` | The rest is 4 triggers for 15, the lack 8 for 15, and the takeover must come within 13 for 30. |
| `a_leader_that_has_stalled_before_may_stall_for_longer_but_not_for_ever` | A whole host's stalls give 7 triggers, for 11. |
| `stalls_that_end_just_after_each_takeover_stop_moving_the_lead_and_a_death_still_moves_it` | The stalls are 5 triggers for 8, and may move the lead twice for six times. The death must move it within 7 triggers for 20. |
| `only_a_stall_of_the_whole_host_that_lamps_could_outlast_raises_the_cap` | `no_stall_of_the_whole_host_raises_the_cap` |

`only_many_links_that_have_just_fallen_silent_are_an_outage` went with the code that it tested.
