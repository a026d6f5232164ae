# K37: a cut-off host obeyed a revoked `client`

Found by model-run outside testing of 0.5.0.

- **How it showed.** The manual stated it as a limit.
- **Cause.** `client` was the last resort, so a host did not need its keepers' word for it.
- **Fix.** Every bundle needs that word. [The last resort is the authority](../revocation-quorum.md), whose warrant `bundles/client` sends. `stop` now keeps all hosts listening until the last has taken its order.
- **Test.** `a_cut_off_host_obeys_client_only_with_the_authoritys_warrant` and `a_lone_host_is_stopped_from_the_bundles_and_not_by_a_copy_of_client`.
- **Cost.** A copy of `client` gets 503 from a host that lacks two keepers.
