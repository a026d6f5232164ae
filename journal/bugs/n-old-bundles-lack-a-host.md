# New: a copy of `bundles` from before a host came could not change, replace or retire it

Found by model-run outside testing. 0.4.0 has it too.

`change` read each host's token from its bundle, and `replace` built on the host's last bundle. An old copy has neither.

A host's token now follows from the authority's private key and the machine's public key, so every copy can tell it. That gives nobody more power, since the authority could always replace a host.
`replace` fetches the host's part of the plan from the running hosts.

A host that 0.4.0 admitted has a random token. With no bundle for it, `change` takes it for down. It can be replaced, or retired once it is off.

Test: `a_copy_of_the_bundles_from_before_a_host_came_changes_replaces_and_retires_it`, in `lockstep/tests/service/additions.rs`.

## Still open

Outside testing of the fix found these, and no fix has been tried.

- A copy that holds a given-up bundle of that name takes the token from it, so `change` takes a sound host for absent. `so_does_a_copy_with_a_bundle_for_it_that_was_given_up` is expected to fail.
- Seen once each: a host that 0.4.0 admitted refuses the derived token, and a copy with no bundle for a later host cannot read the gathered data.
