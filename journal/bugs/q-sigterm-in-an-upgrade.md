# A SIGTERM was lost while a host ended its nodes for an upgrade

Found by model-run outside testing.

- **How it showed.** The host started again, and ran on.
- **Cause.** The handler still took the signal, and nobody looked any more.
- **Fix.** Once its nodes have ended, the host lets a signal end it, and then looks for one that came before.
- **Test.** `a_sigterm_ends_a_host_that_is_ending_its_nodes_for_an_upgrade`.
