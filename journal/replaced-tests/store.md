# Tests of the history that asked for the impossible

Each old test was expected to fail. Each new one keeps the scenario, and passes.

| Old test | New test | What differs |
|---|---|---|
| `two_recorders_whose_clocks_go_back_too_lose_nothing` | `two_recorders_that_are_put_back_with_their_clocks_end_on_one_history_or_are_refused` | It still shows the loss. It also demands that all disks then have one history, or that the run is refused. |
| `hosts_that_are_put_back_as_images_of_their_disks_never_run_the_old_model` | `hosts_that_are_put_back_as_images_stop_the_old_model_once_they_hear_one_that_knows_better` | The hosts serve at first. They must stop, and say why, once the fourth is back. |
| `a_zone_starts_after_a_power_cut_that_has_killed_a_host` | `a_zone_waits_for_a_host_that_a_power_cut_has_killed_and_loses_nothing` | Nothing may be committed without the host. With it, the zone must go on with no loss. Its mirror, `two_disks_that_a_power_cut_could_have_left_may_lack_what_was_saved`, gains both demands. |
| `so_it_does_if_the_power_is_cut_four_seconds_after_the_death`, `or_seven_seconds_after_it_with_a_late_restart`, `or_ten_seconds_after_it_with_two_restarts` | `a_zone_waits_for_a_dead_host_that_was_not_written_off_before_a_power_cut_and_loses_nothing` | The same, for all three timings. |
| `a_zone_goes_on_when_a_host_restarts_beside_an_even_fork`, `so_it_does_if_that_host_has_lost_its_disk` | the two that end in `keeps_both_versions_until_one_is_given_up` | The zone must refuse as undecided, and keep both versions. After the manual's repair, all three must have the chosen one. |
| `two_disks_of_a_run_from_before_a_change_are_repaired_by_the_third` | `a_run_with_two_disks_from_before_a_change_is_refused_until_one_true_disk_is_back` | The refusal must name the cause. The old check for lost values follows the repair. |
| `two_hosts_or_disks_from_before_a_change_are_repaired_by_the_third` | `two_hosts_or_disks_from_before_a_change_stop_their_zone_until_the_true_ones_are_back` | The same. |
| `a_host_that_an_undone_change_had_added_stops_nobody` | `hosts_stop_for_one_that_an_undone_change_had_added_and_go_on_once_that_is_gone` | That test was there already, with the same set-up. |
| `so_it_is_for_a_bookmark_of_the_last_release` | `a_bookmark_of_the_last_release_is_told_after_a_prune_that_all_its_ticks_are_uncompared` | The client must be told the exact range, on its own history and on two others. |

`old_ticks_go_from_the_bundle_of_a_restored_host_too` was possible, and now passes. It waits for the supervisor in place of two more floors, and demands that all restored volumes are gone, where it had demanded one.

## The simulator's judge of a refusal

A date no longer decides between two histories, so seed 76 of `every_promise_holds_under_faults` now ends undecided. The judge had accepted that only for an even fork within one epoch. It now also accepts it
if two disks have each been written in an era that the other does not know, and both know the third's last used era. Any other such refusal still counts as a stall. No seed or limit has changed.

Second reading of the judge, model-labelled: it accepts only two rival disks and a third that fits both, which is the case in which nothing but a date could choose. That is sound.
