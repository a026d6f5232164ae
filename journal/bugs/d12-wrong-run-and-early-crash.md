# D12: `restart` hit another run, and one node's crash ended all

Both were found by model-run outside testing of 0.4.0.

**`restart` on a stopped copy of a run killed a controller of the original.** A resume keeps its token and prefers its ports, so the copy's fitted. `set` and `stop`
asked first whether their directory was stopped, and `restart` and the console did not. That check is now in `Cluster::order`, which both use.

**With `--no-restart`, a controller that aborted within 5 s of a start or a change ended the whole run.** Any young node's death by its own doing passed for one that cannot start.
With no second try, that is now concluded only if the node exits with an error. One that crashes stays down alone. A node that crashes at every start thus no longer ends such a run,
and is reported as down.

Tests: `an_order_to_a_stopped_copy_does_not_reach_the_run_that_it_was_copied_from` and `a_young_node_that_aborts_stays_down_alone_without_restarts`.
