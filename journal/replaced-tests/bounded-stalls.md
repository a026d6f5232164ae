# Tests that changed when time-outs were bounded

These tests of `quorum` asserted the long time-outs that [dropped lamps](../bounded-stalls.md). Each now asserts the shorter one.

| Was | Is |
|---|---|
| `a_leader_that_gets_no_datagram_for_300_ms_stays` | It stays for 100 ms, and is replaced within 180. |
| `a_strained_leader_that_dies_is_replaced_as_soon_as_any_other_only_in_an_outage` | `only_a_strain_on_both_hosts_lengthens_the_time_out_beyond_the_cap` |
| `strained_recorders_are_slow_to_suspect_and_quick_to_join_one_that_is_not` | `no_stall_of_the_standby_or_of_recorders_moves_the_lead`. A recorder no longer heeds its own strain. |
| `a_strained_leader_may_rest_and_a_lack_on_either_side_of_a_strain_must_last` | `…_and_its_lack_moves_the_lead_within_the_cap`. The rest is 4 triggers for 15, the lack 2 for 15, and the takeover must come within 9 for 30. |
| `a_leader_that_has_stalled_before_may_stall_for_longer_but_not_for_ever` | A whole host's stalls give 7 triggers, for 11. |
| `stalls_that_end_just_after_each_takeover_stop_moving_the_lead_and_a_death_still_moves_it` | The stalls are 5 triggers for 8, and may move the lead twice for six times. The death must move it within 7 triggers for 20. |
| `only_a_stall_of_the_whole_host_that_lamps_could_outlast_raises_the_cap` | `no_stall_of_the_whole_host_raises_the_cap` |

`only_many_links_that_have_just_fallen_silent_are_an_outage` went with the code that it tested.

A leader that resigns now ends its log, so `a_leader_that_resigns_runs_on_for_three_triggers_after_the_other_has_echoed` asks for two triggers, and for a successor that starts on all of that log with no commit.
In `no_more_leads_move_than_the_partner_has_room_for…`, a strain of 4 ms moves leads after 8 s in place of at once, and one of 40 ms within the first second. The test of a controller that overruns reads the host's cost in place of its excess.

**Two of these are a changed promise, and not as strict.** A leader that stalls for 160 to 300 ms, or gets no datagram for that long, used to keep its lead. It now loses it each time, by design.
`a_note_does_not_count_while_its_leader_stalls` is new. A second reader found the other changes as strict for the new limits.
