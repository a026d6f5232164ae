# `upgrade --stop` exited 0 with a recorder lost, if another node of its host had been down

Found by model-run outside testing, in the first fix of K169.

- **How it showed.** A feeder was paused before the upgrade, and the same host's recorder did not come back from it.
- **Cause.** An old trouble was known only by its host and its kind of loss.
- **Fix.** A trouble names its nodes, and excuses only the same loss of the same nodes.
- **Test.** `an_old_trouble_excuses_no_other_node_of_its_host`.
