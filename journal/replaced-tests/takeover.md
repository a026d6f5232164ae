# Tests of takeovers that were replaced

## `cuts::nothing_moves_if_the_standby_is_no_better_off`

When both paused instances of the middle controller wake, its standby may take over. The test allowed that, and then asked for 30 s with no takeover. A lead now [goes home](../going-home.md) in that time.
If the standby leads, the test now requires exactly one takeover, which ends at the home, and then the same 30 s without any. Its other checks are unchanged.

## Exact times in `quorum`

A leader that resigns now runs on for 60 ms more, so `a_leader_that_resigns_runs_on_until_the_other_has_echoed_and_needs_no_time_out` expects the change three triggers later, under a new name.
The detector's tests expect an earlier alert where patience has risen. Their time-outs are unchanged.

## Second reading

Every scenario is kept.

| Test | Verdict |
|---|---|
| `nothing_moves_if_the_standby_is_no_better_off` | Its 30 s without a takeover began 200 ticks later than before. Those ticks now count too, so it is as strict. |
| The resignation | As strict. It still names the one trigger at which the lead moves. |
| `a_late_beat_lengthens_the_time_out_up_to_the_cap_until_it_is_forgotten` | As strict. It names both times. |
| `leaders_that_do_not_last_get_ever_longer_and_keep_only_what_they_need` | It had dropped the alert's time for the time-out. It now names both. |
| `the_readings_that_wait_in_a_log_keep_their_ages_through_a_takeover`, changed by `7cb597ab` | It is looser: a restarted reader may save three ticks with no age, where it was two. The old limit fails at seed 1, since the roll call takes a trigger, so it cannot return. There the next age is 654 ms, which is over the default limit, so no lamp would have shown that tick. The check that no age is understated is unchanged. |

## `a_host_that_computes_wrongly_twice_is_named_and_leads_only_where_it_must_until_it_is_cleared`

With five copies on one core, 1 of 20 runs gave up waiting for a lead to move. The test took the sound instance to be the leader, but a faulty host rightly leads for a moment if the sound one is late.
It would then pause the faulty instance and wait for that one to lead. We found this cause by reading. It now picks the process by its host, and repeats the `switch` until that is refused.

## `homing::a_home_that_was_switched_away_stays_away`

A resignation no longer keeps a home away, since the supervisor's mark does. `a_home_stays_away_for_as_long_as_an_operator_keeps_it_so` has the same 60 s, and a process test checks that `switch` sets the mark.

## Second reading of these two, and of `b402a227`

- The test of a faulty host keeps its scenario, and picking the process by its host is right. The refusal is looser. The first `switch` had to be refused, and now any number may succeed first, whichever instance leads.
  So a `switch` that hands the lead to the faulty host just after its restart would pass, and no other test looks for this refusal. To be as strict, it must fail on a `switch` that moves the lead to that host.
- The test of a home that stays away keeps its 60 s, and now also requires the home's return within 5 s. The home loses its lead by a stall, where it resigned.
  `a_switch_keeps_a_home_away_through_its_restart_until_it_is_switched_home` has the real `switch`, and the two together are as strict.
- `b402a227` only adds assertions to the detector's test and to `nothing_moves_if_the_standby_is_no_better_off`. Both keep their scenarios and seeds, and are as strict.

## Tests of a zone's unrest and reprieve

[A host's leaders now learn from each other](../hosts-time-out-together.md), and a zone as a whole learns nothing.

| Test | Now |
|---|---|
| `where_other_leaders_are_often_late_a_leaders_first_long_stall_costs_no_takeover` | `where_another_leader_of_its_host_is_late_...` survives the same stall of five triggers. Its neighbour is late twice, by up to two triggers, where it was late seven times by one. |
| `a_leader_that_has_stalled_before_may_stall_for_longer_but_not_for_ever` | It keeps its limit of 7 triggers for a leader that stalls alone. A log with a host of its own stalls with that host, and takes 11. |
| `late_beats_in_several_seconds_give_every_writer_the_cap_...` | `a_late_beat_lengthens_the_time_outs_of_its_host_...` has the same limits, and requires that another host keeps the shortest. |
| `only_a_writer_that_has_been_very_late_itself_gets_its_zones_reprieve` | `only_a_stall_of_the_whole_host_that_lamps_could_outlast_raises_the_cap` |
| `a_route_with_planned_waits_has_a_long_time_out_before_any_beat_is_late` | It is looser in one figure. A lone leader whose route may wait 10 ms has 128 ms from the start, where it had 98 until its zone had been late in six seconds, as small machines always were. Half of the simulated needless takeovers came in that gap. |
