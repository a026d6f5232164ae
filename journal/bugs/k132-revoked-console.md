# K132: a revoked console passed an order on

Found by model-run outside testing of 0.5.0.

- **How it showed.** A host that had missed the console's revocation learnt of it from its keepers, and carried the order out all the same.
- **Cause.** The console's badge was replaced by its caller's before the keepers were asked.
- **Fix.** A request keeps both badges, and both are checked afterwards.
- **Test.** `a_host_that_missed_a_consoles_revocation_takes_nothing_that_it_passes_on`.
