# A link's planned age left out its wait for its trunk

Found by model-run outside testing. 0.5.0 has it too.

- **How it showed.** Two links joined the same two controllers, one straight from a track and one over ten hops. A Modbus lamp read only the first, and its gateway accepted a watchdog of 340 ms. With the gateway killed, the Green was lit for 506 to 519 ms after a train had entered, against a limit of 500. With 24 hops and two `pre`s before the other output, `plan` gave an age of 116 ms to a link that was down for 41% of the time with no fault.
- **Cause.** Each link had the age of its own output, but a trunk shows the tick of its last output.
- **Fix.** A link's age at its latch includes the ticks by which its output leads the last of its trunk. Those come from the planner's lateness, since an age forgets all that lies behind a second `pre`.
- **The same kind.** A link that a change added to its reader had an age of zero, and one that stayed kept its first age for good. Outside testing then saw a Green outlast the limit by 70 ms that way. A reader now takes both figures from the last plan of the output's area.
- **What failed.** With that, the storm of `scripts/check-areas` had a change refused after a few others: a link of 222 ms was planned at 395. A link's whole age had been taken for that of its own tick, so each pass over a cycle of links added a lap, and each change made more passes. The plans now keep a link's two times apart, as the controllers do. Lamps still count the older time, which errs on the safe side.
- **Left.** A change of the output's area cannot tell the reader's plan. To refuse it would leave no order in which both could change. Outside testing then showed the same for a reader that is changed first, either to add a link (544 ms against 500) or after the upgrade from 0.5.0 (1,140 ms against 1,000). [All three were fixed later](s-link-is-later-than-its-reader-has-planned.md).
- **Cost.** Lateness takes each hop to be slow, so some trunks now need a higher `--max-age-ms`.
- **Tests.** `a_lamps_planned_age_counts_the_last_link_of_its_trunk_whichever_area_has_changed`, and `the_planned_ages_on_a_cycle_of_links_do_not_grow_with_each_change`. `an_output_may_be_as_far_ahead_of_its_trunk_…` now demands the refusal at the default limit, and then makes its old check at a higher one.
