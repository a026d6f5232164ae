# K138: a slow reader blocked `revoke` and `stop`

Found by model-run outside testing of 0.5.0.

- **How it showed.** 1,100 unfinished requests of a read-only bundle took every place for commands.
- **Cause.** A place was chosen by the method alone.
- **Fix.** Each bundle has a few spare places of its own. A cap for each bundle was rejected, since all watches of one bundle reconnect at once.
- **Test.** `one_bundles_unfinished_requests_keep_no_other_bundle_out`.
