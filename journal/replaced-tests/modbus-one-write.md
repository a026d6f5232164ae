# Replaced tests: one write for a unit's lamps

[The redesign](../modbus-one-write.md) moved every map into the plan, and each refusal from the gateway to `plan`, `run` or `change`. Maps whose lamps took several requests now have several units, or outputs that hold.
Tests in which no instance leads have a device with a real watchdog, and ask for Green to be out where they asked for Red.

| Old | New | What differs |
|---|---|---|
| `two_gateways.rs` and `pair.rs` of the simulation, `watchdogs.rs` and `rivals.rs` | `panels.rs`, `no_lamp_outlasts_its_value_however_streams_lag_leads_move_and_gateways_pause_or_die`, and the check of every simulated write | Their maps are refused, or cannot be given. Three tests that were expected to fail went with their bugs. |
| Eight tests of a new leader or gateway in `late_values.rs` | The two there that begin with `a_new_leader` | They have no heartbeat. The lamps must keep the limit, and their neighbours stay lit, as before. |
| `a_head_is_not_left_to_…`, three tests | `a_green_is_not_left_to_a_leader_whose_gateway_cannot_reach_the_lamp` | The hosts cannot have different maps, and no gateway waits to be relieved. |
| `…writes_red_once_and_falls_silent`, `…is_not_written_again_at_once`, `…falls_only_once_too` | `a_gateway_that_cannot_learn_who_leads_falls_silent_and_blinks_no_lamp` | Stricter: it writes no Red. |
| Three tests of a late Green with no leader | `a_late_green_is_put_out_although_no_instance_leads_and_whichever_gateway_sent_it` | The watchdog puts it out, and no gateway may feed that. |
| `addresses_that_are_refused_keep_no_neighbour_from_its_values`, and its simulation | `a_unit_that_refuses_every_write_is_left_alone_until_its_watchdog_has_tripped` | Weaker by design: a write is never split, so the neighbours fall. |
| `…behind_one_request_that_is_suddenly_slow_on_a_serial_line`, `an_age_limit_that_leaves_no_time_for_a_slow_request_is_refused`, and three cases of the margin's refusal | `no_green_is_written_that_the_watchdog_could_not_put_out_in_time` | There is no margin. |
| `one_unit_that_keeps_dying_…` | The same | It now runs with a watchdog, and bounds the time between writes by that, since writes wait for late lamps. |
| `such_a_device_drops_no_lamp_either_when_the_leads_of_its_four_controllers_part` | `such_a_gateway_…_its_units_controllers_part` | Each controller has a unit. A blink at the start is no longer excused. |
| Tests of a gateway that runs on under a plan that its map does not fit, or is started ahead | Those in `changes.rs`, `records.rs`, `devices.rs` and `units.rs` | The change is refused, or brings the new map. |
| Tests of planned ages with fixed figures, and of other gateways' slow scans | Two in `deadlines.rs` | They take the figures from `plan`, and try both sides of each. |
| `a_driver_that_loses_a_second_lead_is_still_counted_on`, and those of heartbeats and doubts | None | Their code is gone. |
| `end_gateways` of `random.rs` | The same | One gateway that exits 0 must have written Red last. The watchdog may darken that before the test looks. Of two gateways it asks only that no head is lit. |
| Every test of the simulation, and `such_a_gateway…`, `a_late_green…` and `values_that_change_during_each_look…` | The same | Every lamp has a watchdog, and those three have other times. |
| `a_gateway_that_has_accepted_the_stored_ages_of_links_bars_no_repair` | `a_map_that_was_accepted_for_the_stored_ages_of_links_bars_no_repair` | A repair does not check the map, so it no longer says that it keeps the old ages. |
| `a_new_leader_puts_out_a_dead_gateways_lamp_for_which_it_has_no_value` | The same | Every write must set that lamp, where one of the first ten had to, and none may light it too late for the watchdog. |
| `chaos --trains` | The same | Each controller's lamps are a unit with a real watchdog, written every 30 ms. |

## Second reading

A reader who wrote none of them compared the simulation's `lamps.rs`, `late_values.rs` and `random.rs`, and the real processes' `handovers.rs`, `heads.rs`, `lost_writes.rs`, `pairs.rs`, `panels.rs` and `random.rs`, with what they replace.
Of the other files, only the names of the tests were compared. The table holds, but for these rows.

| Test | Finding | Now |
|---|---|---|
| `a_unit_whose_lamps_take_one_write_keeps_the_limit_whenever_its_gateway_dies` | It was deleted and not listed, although its maps are still allowed. It also demanded that no watchdog trips under the default limit. | Back, with its 300 seeds, as `random_trains_stalls_and_delays_trip_no_watchdog…`. |
| The two that begin with `a_new_leader` | Looser than the table says. They have one gap of 80 ms, where the old ones had 60 to 270, and one of them has only one map. | `a_new_leader_or_gateway_keeps_the_limit…after_any_gap` demands the limit at all those gaps, with both maps. |
| `a_switch_keeps_a_lamp_lit_whose_first_value_takes_200_ms` | It has no successor. A new leader waits for half the watchdog's time, so the promise is now 150 ms for a watchdog of 300. | Weaker by design. The manual gives that wait. |
| `one_unit_that_keeps_dying_…` | Its bound rose from one cycle to the watchdog's time, as listed, and its seed 646 fails even so. CI does not reach that seed. | Open. |
| `end_gateways` | With two gateways it accepts a dark head. Its ailing unit keeps the lead moving, so it cannot demand more. | `two_gateways_that_end_together_leave_red_if_the_lead_was_at_rest` demands Red. |
