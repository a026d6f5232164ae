# `upgrade --stop` left confirmed commands with no operator

Found by model-run outside testing.

- **Cause:** A host closed its logbook and then waited up to 250 ms for its keepers, while its nodes went on taking commands.
- **Fix:** Before an upgrade it copies with the logbook open, and closes that once its nodes have ended. To end them first would have lengthened each restart's gap.
- **Cost:** The keepers get the host's last lines only from its next start. If that never comes, `events` has a gap.
- **Test:** `a_host_that_waits_for_a_keeper_before_its_upgrade_notes_who_sends_commands_meanwhile`.
