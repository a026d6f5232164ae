# Tests of repair

A repair [no longer makes a plan](../repair-by-exchange.md).

| Test | What changed |
|---|---|
| `a_repair_refuses_no_age_limit_that_the_railway_runs_with_already`, `a_map_that_was_accepted_for_the_stored_ages_of_links_bars_no_repair` | Deleted. They tested checks of planning, and a repair reads neither setting. |
| `a_repair_waits_for_hosts_that_are_out_of_reach_and_leaves_a_wired_controller_to_its_hosts`, `a_wired_controller_stays_with_its_hosts_and_keeps_the_alarm_up` | A wired controller's instance now moves with its host. The first ends in `and_the_dead_machine_returns_as_a_spare`, and the second is deleted. |
| `a_repair_does_not_let_a_stream_go_on_that_has_ended` | It wanted a refusal. It now wants the repair, with the stream still ended and unchanged. |
| `a_repair_fails_on_a_spare_whose_disk_or_ports_it_cannot_use_and_takes_another` | Its bad disk was a file named `recorders`, which a spare now sets aside. It is now a disk that is nearly full. |
| The warden's tests of moved segments | They check the chosen spare and the machines' domains, since no segment moves. |
