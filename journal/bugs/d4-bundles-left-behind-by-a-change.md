# D4: after a `change` that was killed once it was decided, `replace` or `bundles` no longer worked

Found by model-run outside testing of 0.4.0. Only the last step of `change` puts the new plan into `bundles`, and the hosts do not need that step.

**No host could be replaced.** `replace` copied the old plan. The new machine fetched the new one, whose list of hosts had the machine before it, and
wrote that over its own entry. It then took itself for replaced, and exited 2 for good. A host now keeps the later tenure of each host at a switch.
`replace` also fetches the plan into the bundle first, since an old share may name hosts that are retired, and a host that the change added has none.

**`bundles` lost a railway that had moved to new machines.** The client knew only hosts that had ended. `change` now leaves the new hosts in
`hints.json` of `client` and `reader` before it stages anything. A client that hears from none of its hosts asks a few of those, and takes only what the authority has signed.
Putting them into its directory at once would have left strangers there after every change that is given up.

It costs one more round of at most 250 ms in a command that finds all its hosts silent. Other copies of the client bundle must still be handed out again.

Tests: `service/files/lagging.rs`. They put the bundles back as they were before the last step, which needs no kill at the right moment.
