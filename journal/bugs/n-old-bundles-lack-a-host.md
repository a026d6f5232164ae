# New: a copy of `bundles` from before a host came could not change, replace or retire it

Found by model-run outside testing. 0.4.0 has it too.

`change` read each host's token from its bundle, and `replace` built on the host's last bundle. An old copy has neither.

`change` now shows each host the authority's signature of that machine's public key, which every copy can make. That gives nobody more power, since the authority could always replace a host.
`replace` fetches the host's part of the plan from the running hosts. A later host's gathered data is read without its bundle, since it has the whole plan, and may be missing like any other's.

The first fix derived each token from the authority's key. Outside testing showed that this missed hosts that 0.4.0 had admitted, whose tokens are random, and that the token of a given-up bundle of the same name was
preferred. `change` no longer reads a host's bundle, and writes no plan into a given-up one.

On a busy machine, an old copy's `change` once ended with "the plan has just been changed; try again". It gave the hosts 250 ms to tell of a later plan, and now gives them 2 s. The tests also wait until the first change has settled.

Tests: `a_copy_of_the_bundles_from_before_a_host_came_changes_replaces_and_retires_it` and the two after it, in `lockstep/tests/service/additions.rs`. For hosts of 0.4.0,
`deployments_go_on_with_their_bundles_and_through_a_change`, in `upgrade/same_plan.rs`.
