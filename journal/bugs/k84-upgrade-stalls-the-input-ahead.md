# K84: an upgrade stalled the input that was ahead

Found by model-run outside testing of 0.5.0.

- **How it showed.** `18f93c1f` let one driver's inputs drift apart. After the upgrade, the lamp of the one ahead stood at Red for 30 s, the sum of that driver's past outages, and there was no way back.
- **Cause.** Inputs that are ahead wait for the rest of their scan, however far ahead they are. Nothing looked at a stored run for that.
- **Fix.** A stored plan keeps its old ties. `run`, `bundle --from` and `backup` sort each controller's driven inputs by their ends, and begin a new *part* at each gap of over 3 s. The parts go into the field's settings.
  The engine latches each part as a scan of its own, as it does a trunk, and `Ties` has a tie for each. So no tick that was whole before is torn, and an outage after the upgrade parts nothing.
- **When.** A resume does that only on a store of format 5. A new plan does it if a release before 0.5.0 wrote the old plan or the backup. Later resumes, restores and repairs keep the parts, except in a scan that gains an input, since a wire may join that to any part.
- **Their end.** A `change` drops the parts. That adds a tie, so it levels them at 86% of their rate, like any regions that it joins. Keeping them would let a later model compare two readings of different scans.
- **Cost.** Until then, one tick of two parts comes from two scans, as under the release that parted them. No equation joins them. That change takes seven times the lead, also where two drivers made it needless.
- **Left.** Hosts that start on their old bundles cannot agree on parts: a host with no recorder knows no ends, and the bundles from which a repair is planned are on another machine. With one zone they refuse, and name `bundle --from`.
  With several they stall, since a refusal in one zone left neither release able to run. `bundle --from` ends that stall too. `hosts_go_on_with_them_at_once_on_their_own_bundles` is expected to fail.
- **Tests.** `crates/lockstep/tests/upgrade/inputs_apart.rs`, on files that `18f93c1f` wrote.

## A refusal that was taken back

For a while, `run` and `bundle --from` refused such a store too, and the remedy was a `change` under the old release. But stored data must open in every later release, with no other binary.
Model-run outside testing also found three faults in it: hosts of a second zone could not start, zones refused one by one, and an input that was not wired barred the upgrade. An input with no tick is therefore in no part.

## A fix that was taken back

An input that had never been level with its scan went on ahead at 86% of its rate, until it was level. One bit in its ledger said which inputs those were. That ended the stall, and tore scans for six times the lead.

The engine could not tell a lead that `18f93c1f` had left from one that a late driver or a restore had. Model-run outside testing started a driver 3 s after an upgrade from 0.5.0, and all 369 ticks then mixed scans up to 2.5 s apart.
A second rule, which compared the inputs' ticks at each start, still tore them after a restore, after a resume with another safe value, or after one more restart. So a stall had been traded for a wrong value, and both rules and the bit are deleted.

We also weighed levelling the inputs once, by giving the one behind its missing ticks at once as substitutes. Its region's timers would then run out early, which can release a route.

Tests: `inputs_that_a_restore_finds_far_apart_take_no_tick_from_two_scans` and `inputs_that_were_level_at_an_upgrade_stay_whole_although_their_driver_is_late`, in `sim/tests/simulation/ties.rs`.
