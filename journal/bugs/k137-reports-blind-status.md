# K137: oversized and forged reports blinded `status` and `events`

Found by model-run outside testing of 0.5.0.

- **How it showed.** 120 reports of 1 MB from a desk were stored as its commands. Both commands then failed for everybody, past a restart.
- **Cause.** A report's text was stored as it came. An order's nodes and alias, and a console's denial, had the same flaw.
- **Fix.** A feeder now tells its supervisor the tick, and a limited bundle's report is taken only if it says just what the host would. A client whose report nobody takes leaves a doubt. Nodes and aliases must be the host's own, and all else has a cap on size and rate.
- **Test.** `no_odd_request_of_any_bundle_ends_a_node_or_swells_or_forges_an_event`.
- **Cost.** One more local request for each named `set`, and a new protocol number. The first draft wrote every such `set` as a settled attempt, which would have changed the events' text.
