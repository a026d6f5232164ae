# K162: a slow restart of drivers dropped a lamp

Found by model-run outside testing of 0.5.0.

- **How it showed.** The command for the drivers took 45 s. The leads went home after 33 s, a leader's driver was restarted, and `upgrade` exited 0.
- **Cause.** `upgrade` used only the last step of `switch`, and so kept no home away. Every mishap of the first group was excused, even if that group had been sound.
- **Fix.** Both commands use one `Handover`, which checks, marks and resigns. A mark says which command has made it. A fall in a group that was sound halts the upgrade.
- **Test.** `no_lead_goes_home_while_the_drivers_restart_and_none_to_a_host_that_was_switched_away` and `a_fall_in_the_first_group_halts_the_upgrade_if_that_group_was_sound`.
- **Cost.** An upgrade that is killed leaves one group of homes away until it is given again. A halt releases them.
