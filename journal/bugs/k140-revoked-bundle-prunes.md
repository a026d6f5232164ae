# K140: a revoked bundle pruned a stopped host

Found by model-run outside testing of 0.5.0.

- **How it showed.** The host was down during `revoke`, which exited 0.
- **Cause.** `prune --as` read only that host's own set.
- **Fix.** `revoke` no longer exits 0 before every recorder's disk has the revocation, and `prune` also asks the keepers that answer.
- **Test.** `a_stopped_host_that_missed_a_revocation_is_not_pruned_by_that_bundle`.
