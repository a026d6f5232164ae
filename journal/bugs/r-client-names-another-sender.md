# A bundle that may do anything could put a command in another's name

Found by the seeded test of odd requests, once it covered every route.

- **How it showed.** `events` listed a command that was never given, "by desk" and 100,000 more characters.
- **Cause.** A feeder tells its supervisor who has sent a command. That route was open to any bundle without limits, and took the name from the body.
- **Fix.** It takes only the host's own keys.
- **Test.** `no_odd_request_of_any_bundle_ends_a_node_or_swells_or_forges_an_event`, which failed without the fix.
