# `replace` said that the old key was revoked, with no host told

Found by model-run outside testing of 0.5.0.

- **How it showed.** After `replace --now` on a stopped deployment, the old machine ran on as a full member.
- **Cause.** The command succeeded however many hosts were untold.
- **Fix.** It claims a revocation only once all other hosts with recorders have stored it. Otherwise it says what to do, and with `--now` exits 1. Without `--now` it exits 0, since writing a bundle for a stopped deployment is an ordinary step. Nothing sends the replacement again before the new machine starts.
- **Test.** `a_replacement_that_no_host_has_heard_of_claims_no_revocation`.
