# K168: `upgrade` gave leads back to a host that was out of service

Found by model-run outside testing of 0.5.0.

- **How it showed.** Even an upgrade of no steps undid `switch --away`.
- **Cause.** The last step sent every lead home. A survey did not show the marks, and a host's restart dropped them.
- **Fix.** A node's status has its mark, and a switch's mark outlasts the upgrade's restart. Such a home leads only while its standby's host restarts, and is relieved at the next step. We considered refusing that step. But a single `switch c017` would then have blocked every upgrade, which 0.5.0 allows.
- **Test.** `no_lead_goes_home_while_the_drivers_restart_and_none_to_a_host_that_was_switched_away` and `homes_that_were_switched_away_are_away_after_an_upgrade_that_was_interrupted_or_has_no_steps`.
- **What remains.** Model-run outside testing found that the upgrade from 0.5.0 still undoes a switch. That release deletes its marks before it replaces its process, and shows them on no route that another protocol may ask. So no later version can know them, and the guide says to switch again. Later changes of protocol keep them.
