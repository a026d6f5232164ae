# Tests changed with the planner's zones and ages

| Test | What differs |
|---|---|
| `a_zone_has_no_more_hosts_than_a_small_machine_can_hear` | 64 hosts of ten controllers make 21 zones, where they made 11. |
| `every_host_stands_by_for_one_other_of_its_zone_unless_both_have_its_recorders` | Its hosts have two cores, so that a zone still has six of them. The assertions are the same. |
| `in_calm_running_every_age_is_known_and_near_the_plans` | It gives a feeder's reading the 47 ms that `plan` now uses, in place of the lease of 100. The limits are the same. |
| `each_lamp_is_judged_by_its_own_planned_age_also_after_a_resume` | The planned ages are 80 and 94 ms, where they were 129 and 169. The devices' time-outs are 75 ms longer, so that each case is on the same side of the limit. |
| `a_bad_link_is_refused_with_its_line_with_or_without_areas` | The limit that must be refused is 150 ms, where it was 200, since the planned age is now 173. |

## Second reading

Each row was read against its commit. The scenarios are kept, and no limit on a value or an age is looser.

- The two topology tests keep their assertions. The first one's count follows the new size of a zone.
- The Modbus test and the link test move their inputs with the planned ages, and each case stays on its side of the limit.
- `in_calm_running_every_age_is_known_and_near_the_plans` compares with a plan that now claims less, under the same limits.

The rule by which sensors fall back had no test, and it was wrong for a driver's scan ([just-in-time](../just-in-time.md#a-second-design)).

# Tests of gatherers and copied logic

These verdicts on `tests/plans/gatherers.rs` come from a second reading of the diffs, with no test run. `fe07e3b2` gives no reason for the first two changes.

| Test | Verdict |
|---|---|
| `tangles_on_several_hosts_compute_the_graph_and_wait_no_sooner_than_it_does` | It is looser. It has 500 seeds, where it had 3,000, and no longer requires that any logic is copied. So it may pass without meeting a copy. To be as strict, it needs its seeds back, and cases that are shown to have copies. |
| `no_lamp_at_a_junction_waits_for_the_stage_that_takes_a_hubs_sensor_straight_from_it` | Its precondition is looser: more than 10 such stages, where it was more than 20. The railway is the same, and no stage may read any of them, as before. |
| `no_stream_of_any_railway_waits_for_a_further_controller_because_of_gatherers_or_copied_logic` | The assertion is the same. `69be7950` gave it 24 hosts in three domains in place of ten hosts in ten, so the earlier layout is not kept. |

`duplication.rs` is still covered on railways. The junction's test should fail without it, since a lamp would then read its `points`. The junctions on small machines are compared with the reference,
and the plan checker judges every plan. No test is known to reach a copy in a random graph.
