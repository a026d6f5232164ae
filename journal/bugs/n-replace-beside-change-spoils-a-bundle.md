# New: a `replace` at the end of a `change` could spoil that host's bundle

Found by model-run outside testing, which replaced all six hosts within 0.15 s of each switch. In 2 of 3 runs, after 11 and 15 changes, `replace` of one host failed for good.

Both commands brought the same bundle up to date, with no lock. Each deleted the other's `next/`, and one switched to what was half written.

Both now lock `bundles/hosts`, and `replace` does so before it reads the plan. So two `replace`s take turns too. After 60 s, `replace` refuses, and `change` warns that the bundles keep the old plan.

`a_change_and_a_replacement_wait_for_whoever_writes_the_hosts_bundles`, in `crates/lockstep/tests/service/files/lagging.rs`, failed before.
