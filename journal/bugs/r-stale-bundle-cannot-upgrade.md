# `upgrade --stop` gave a false cause for a bundle that had missed a change

Found by model-run outside testing of the upgrade from 0.5.0.

- **How it showed.** It said that a host does not answer, each time, and named no remedy.
- **Cause.** A bundle follows changes by routes that a host of another protocol refuses. 0.5.0 cannot be changed, and the new binary keeps no code to speak its protocol.
- **Fix.** The command names the cause and the remedy, which is one `status` with the earlier binary. The guide has that step. To ask without naming the plan would restart only the hosts that the old bundle knows.
- **Test.** The outside testing's script, which needs the binary of 0.5.0.
