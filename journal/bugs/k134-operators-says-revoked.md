# K134: `operators` said "revoked" of a bundle that worked

Found by model-run outside testing of 0.5.0.

- **How it showed.** After a `revoke` that reached no host, the bundle was listed as revoked, and a rename that widened its rights passed.
- **Cause.** The list went by the set in `bundles`, which was never sent again.
- **Fix.** Opening the registry sends the set to all hosts that answer. A bundle counts as revoked only once all keepers have stored that, which `revoked.json` notes.
- **Test.** `a_revocation_is_made_only_once_all_keepers_have_it_and_then_outlasts_a_damaged_disk`.
