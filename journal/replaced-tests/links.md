# Links and repair

| Test | Now | What differs |
|---|---|---|
| monitor's `the_waits_that_a_deposed_leader_left_behind_raise_nothing` | The same name | It required no alarm. A dead instance is now the alarm `redundancy_lost`, so it requires exactly that alarm and no other. |
| provision's `a_wired_controller_stays_with_its_hosts_and_keeps_the_alarm_up` | The same name | The pair is on the same two hosts, and the living host must now be the home. |
| provision's `only_a_silent_hosts_recorders_and_unwired_instances_move_and_they_stay_apart` | The same name | It allows a dead home and its standby to trade roles, and requires every home to be alive. |

## Second reading

All three keep their scenarios and are as strict. The first still fails on an alarm from the deposed leader's waits, and the second still names every pair. The third allows one more outcome, an exact
trade of roles where the home is silent, and adds an assertion for every controller.

## With the two age limits and the moving floor

| Test or helper | What differs |
|---|---|
| The simulator's `Boundary` | Its links have limits of 400 and 500 ms. Its values have no `pre` in their age, so the check of 400 ms stands. |
| `scripts/check-areas` | It judges a stamp's age by the lower of the two limits, which equals the old limit. |
| `assert_values` in `service/regions.rs` | It begins at the floor. With no floor it checks what it did before. |
| `Sandbox::store_checkpoint` | It waits until a reader finds the checkpoint, and stores the properties' memories as the checker does. |

[A second reading](before-0.5.md) has a verdict on each row of the last table.

## With the rule that no link is later than planned

`a_lamps_planned_age_counts_the_last_link_of_its_trunk_whichever_area_has_changed` bundled the output's area with a longer path, and then the reader's. Between the two, the reader's plan was 200 ms short, which is now refused.
The test demands that refusal, bundles the reader first, and makes its old check of the lamp's age. It repeats that check beside the output's stored plan, as a second reading asked.

`scripts/check-areas` dated a link's latch by the reader's stamp of the same tick, which [may be later than the latch](../bugs/r-checks-under-overload.md). It now takes the last stamp that the log has before the latch, which is about one tick earlier.
It also judges the rows that have no stamp of their own, and fails itself unless it would find a value that is stored 60 ms after its end. Its limits, faults and seeds are the same.

With [versions](../declared-meanings.md), `a_link_whose_meaning_is_inverted_at_both_ends_is_down_between_the_changes_or_else_refused` replaces the two tests of inverted links, one of which was expected to fail.
The refusals name the link, where they named its reader. An edit that adds a condition at each end passed, and is now refused too. Five tests that edit a linked output give `--same-meaning`.

`an_area_that_no_root_has_signed_is_believed_only_under_a_plan_that_names_it` replaces the two tests of hearsay, one of which was expected to fail. `a_host_with_no_end_of_a_link_listens_for_its_area_too` went with its code.
`a_restore_plays_no_backlog_of_readings_unasked` replaces the test of a backlog that was expected to fail. `every_backup_can_be_restored_while_each_zone_in_turn_is_slow` gives `--backlog replay`.

A second reader found the tests of these last two paragraphs as strict as the old ones. They refuse all that the old ones refused, and the test of a backlog now checks both choices. The junction whose links trade
their numbers has left the test of inverted links, and the test of traded names has that refusal. No test lowered a version or restored an area across one, and [both gave a wrong Green](../outside-check-of-declarations.md).
