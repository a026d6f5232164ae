# Tests that the redesign of commands replaced

| Old | New | What differs |
|---|---|---|
| sim `a_queue_empties_at_about_one_request_a_tick` | `commands_that_wait_through_a_pause_are_latched_in_order_at_about_one_a_tick` | The same limit of 1.5 ticks a command, over two inputs, and the order is checked. The feeder triggers every 5 ms, as a real one does while callers wait. At 20 ms, one seed took 60 ticks for 40 commands, and the limit is 59. |
| sim `a_feeder_that_misses_an_answer_still_learns_every_requests_tick`, `a_restart_that_hides_an_answer_latches_nothing_twice_and_holds_up_no_later_request` | `a_feeder_that_misses_verdicts_and_a_restart_leave_no_command_unanswered_or_latched_twice` | No command may stay unanswered, where one could. |
| sim `a_set_that_waits_through_another_instances_lead_is_never_latched` | the same | Simulated clients now wait for 2 s and follow the lead. The limit is a lease after the client's end, and not a second after its start. |
| sim's check `inputs_are_as_given` | the same | It also checks pulses, the lease, the order across inputs, and that "never" is true. It no longer demands an order of commands that wait at the same time. |
| node `bad_values_and_a_full_queue_are_refused_and_nothing_uncommitted_is_accepted` | the same | It uses the new routes. Two requests with one id are no longer refused, since a verdict covers the whole command. |
| client `a_value_that_may_be_latched_is_never_reported_as_not_set` | the same, and `a_value_that_finds_the_queue_full_is_reported_as_not_set` | It also tries false verdicts. |
| `late_sets::a_request_that_arrives_after_a_later_one_was_confirmed_is_refused` | `commands::a_command_that_arrives_after_a_later_one_was_confirmed_is_refused` | The controller refuses it, and not the feeder. |
| `late_sets::a_refused_request_that_has_been_given_up_takes_no_further_ticket` | `commands::a_command_that_is_given_up_once_it_has_its_ticket_is_never_sent` | Tickets are no longer counted, so the test checks that the value is not set, and that the call asks no more. |
| `events::a_set_that_is_not_confirmed_is_listed_whether_its_caller_gives_up_or_is_killed` | `commands::events_has_the_tick_of_a_command_whose_answer_was_lost`, `a_command_in_doubt_is_listed_and_resolved_while_its_caller_still_waits`, `events_has_the_outcome_of_a_command_that_was_still_in_doubt_when_the_run_stopped` | A paused controller now gives no ticket, so the doubt comes from a link that breaks. The outcome must be listed too, and agree with the log. |
| `histories::so_is_one_that_comes_back_with_inputs_which_were_never_committed` | `a_zone_that_comes_back_with_inputs_which_were_never_committed_is_named` | A driver gives the two readings, since a command is now refused while its reader is paused. |
| `console::but_line_breaks_alone_do_not_give_a_set_up` (ignored) | `line_breaks_after_a_request_do_not_give_its_set_up` | It runs. |
| `console::nor_if_the_server_has_yet_to_read_that`, `nor_if_that_waits_behind_megabytes` | `a_set_is_given_up_by_a_close_that_the_server_has_yet_to_read`, `a_set_is_given_up_by_a_close_that_waits_behind_megabytes` | Only the names. |
| `field::change::an_input_leaves_the_field_only_when_that_is_asked_for` | the same | A shorter `--safe` exits 2, where it warned. |
| Tests in `field/{assertions,change,lacks,moves,watches}.rs` and `service/safe_values.rs` | the same | They give the `--no-field` or `--no-safe` that their set-up now needs. No assertion differs. |

## Independent check

A model that did not write these changes compared them with release `18f93c1f`. Every old scenario is kept, and the checks are as strict or stricter, with these remarks:

- The test of the queue's rate passes at a feeder's period of 5 ms, and failed by one tick at 20 ms. The real feeder does use the shorter period while callers wait.
- The node's test no longer demands that exactly the 65th caller is refused. It demands that no earlier caller is, and that a later caller is.
- The old test of `events` killed a caller that waited. A caller that is killed within a second of sending now leaves no event, which is a stated limit.

`a_client_whose_run_has_stopped_believes_no_copy_and_leaves_its_doubt_for_the_next_start` hung in 5 of 11 runs. By reading, its client took a ticket from a copy whose epoch had the same counter as the original's next, so the random nonce decided
whether that leader might answer. The original now runs once more before the copy starts. Its assertions are unchanged.
