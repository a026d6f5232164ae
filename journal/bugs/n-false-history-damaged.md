# New: `history_damaged` was raised with no damage

Found by model-run outside testing under random faults, in ten runs. It showed for a moment when a host came back after missing a change.

A recorder listed each chain that it lacked as damaged, and only then fetched it. It now lists one only if the fetch fails.

Test: `an_earlier_plans_volume_that_is_being_fetched_is_not_reported_as_damaged`, in `recorder/tests/disk/chains.rs`.
