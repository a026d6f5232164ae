# New: a bundle of a given-up addition was taken for the host's

Found by model-run outside testing. 0.4.0 refused the second address.

A host was tried at two addresses, and then added at the first. `replace` aborted, since it built on the highest generation of that *name*, which had another number. A gathered deployment was read through the same
bundle. Both now pass over a bundle whose number is not the host's.

`change` also took any generation above 0 for a sign of `replace`, and then ignored the address in the deployment file. A host that is added a second time has such a generation too. It now refuses an address
that none of that host's bundles has. So whoever has deleted a replaced host's first bundle must bring the file up to date.

Tests, in `lockstep/tests/service/additions.rs`: `the_bundle_for_an_address_that_was_given_up_is_not_taken_for_the_hosts` and `a_host_that_got_its_second_bundle_must_keep_an_address_that_it_has_had`.
