# New: a revoked bundle that had missed a change was not told of its revocation

Found by model-run outside testing. Nothing was latched.

- **How it showed.** After `issue`, `revoke` and `change`, a `set` tried until its time-out, and said that the plan had been changed.
- **Cause.** A host compared the caller's plan before it looked for a revocation. The client then waited for the new plan, which it may not fetch.
- **Fix.** The revocation comes first.
- **Test.** `a_revoked_bundle_that_has_missed_a_change_is_told_of_its_revocation`.
