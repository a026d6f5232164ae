# K130: one damaged or old disk let a revoked bundle stop a host

Found by model-run outside testing of 0.5.0.

- **How it showed.** A keeper was down during `revoke`, a second had one bit of the entry flipped, and the third died. The bundle then stopped a host.
- **Cause.** Two keepers stored and two answered, so one disk was the whole overlap. A damaged entry was left out of listings and never rewritten, and an I/O error counted as not revoked.
- **Fix.** `revoke` [needs all keepers](../revocation-quorum.md). A process remembers each sound entry, and a supervisor rewrites damaged ones. A keeper that starts with one has not caught up. A server that cannot read its set asks the keepers for every request, or answers 503.
- **Test.** `a_revocation_is_made_only_once_all_keepers_have_it_and_then_outlasts_a_damaged_disk`, `a_revocation_outlasts_its_file_and_mends_it` and `a_host_that_cannot_read_its_revocations_goes_by_its_keepers_or_refuses`.
- **Cost.** `revoke` exits 1 while any recorder's host is down.
