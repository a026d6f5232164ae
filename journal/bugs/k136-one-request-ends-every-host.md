# K136: one request ended a host, and again at each start

Found by model-run outside testing of 0.5.0.

- **How it showed.** A desk posted a doubt with no feeders to each host. All three aborted, and again at each later start.
- **Cause.** The route stored the body unchecked, waiting for the first of no answers panicked, and each start read the file again.
- **Fix.** A doubt is checked against its own command and the host's share of the plan, when it comes and at each start. An unfit file is dropped. Asking no feeder now gives `Forgotten`. A host that lacks the input cannot check the doubt's wording, so that is only limited in size and rate.
- **Test.** `a_doubt_with_no_feeder_is_refused_and_a_stored_one_stops_no_start`, and the seeded `no_odd_request_of_any_bundle_ends_a_node_or_swells_or_forges_an_event`.
