# K84: an upgrade stalled the input that was ahead

Found by model-run outside testing of 0.5.0.

- **How it showed.** `18f93c1f` let one driver's inputs drift apart. After the upgrade, the lamp of the one ahead stood at Red for 30 s, the sum of that driver's past outages, and there was no way back.
- **Cause.** Inputs that are ahead wait for the rest of their scan, however far ahead they are. Nothing looked at a stored run for that.
- **Fix.** `run`, `host` and `bundle --from` refuse a store of format 5 in which a controller's field inputs are over 3 s apart, before they change it. The remedy is a `change` to the same model under the old release,
  which runs the part ahead at half its rate until all are level. That release does not keep such a scan whole in any case. With a lead of 7 s, that took it 17 s, and this version then resumed the run.
- **Cost.** A store does not say which driver had which input, so two drivers that are apart are refused too, although they would not wait for each other. Going on at once with whole scans is [not possible](k14-wait-after-an-outage.md).
- **Left.** A backup is restored without that check, since it may be all that there is, and the old release can still read it. The input ahead then waits, and `status` names the remedy of a second driver.
- **A fault of that fix.** Model-run outside testing found that hosts of a second zone could not start at all, since they have no manifest to check against. And where one zone refused, the others had gone on, so neither release could run.
  A host now checks only if the deployment has one zone. An input that was not wired barred the upgrade too, since no `change` can move it.
  So one with no tick is left out, and the refusal names a backup as the way past a dead sensor.
- **Test.** `inputs_that_a_release_has_let_drift_apart_are_refused_while_there_is_a_way_back`, on files that `18f93c1f` wrote.

## A fix that was taken back

An input that had never been level with its scan went on ahead at 86% of its rate, until it was level. One bit in its ledger said which inputs those were. That ended the stall, and tore scans for six times the lead.

The engine could not tell a lead that `18f93c1f` had left from one that a late driver or a restore had. Model-run outside testing started a driver 3 s after an upgrade from 0.5.0, and all 369 ticks then mixed scans up to 2.5 s apart.
A second rule, which compared the inputs' ticks at each start, still tore them after a restore, after a resume with another safe value, or after one more restart. So a stall had been traded for a wrong value, and both rules and the bit are deleted.

We also weighed levelling the inputs once, by giving the one behind its missing ticks at once as substitutes. Its region's timers would then run out early, which can release a route.

Tests: `inputs_that_a_restore_finds_far_apart_take_no_tick_from_two_scans` and `inputs_that_were_level_at_an_upgrade_stay_whole_although_their_driver_is_late`, in `sim/tests/simulation/ties.rs`.
