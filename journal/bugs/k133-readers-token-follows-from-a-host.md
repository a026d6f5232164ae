# K133: a replaced host's bundle still read everything

Found by model-run outside testing of 0.5.0.

- **How it showed.** One hash of a field in any host's bundle gave the token of `reader`.
- **Cause.** That token was derived from the digest of the clients' token, so that hosts needed no second digest.
- **Fix.** A new `reader` has a signed pass with a random secret, and hosts refuse the derived token. Taking it until the first `replace` was rejected, since a program would then fail at a moment that nobody had chosen.
- **Test.** `the_readers_token_does_not_follow_from_a_hosts_bundle`.
- **Cost.** A program that sends an old `reader`'s token to a host needs a new one.
