# H23: `prune` made a paused recorder's late times permanent

Found by model-run outside testing of 0.4.0.

A recorder that was away dates what it catches up on too late, and puts that right by asking its peers, in memory only. `prune` opened
each store alone and sealed it, with the journal's late times. The others then adopted that volume.

`prune` now opens all of a zone's stores that are on its machine, has them compare times, and seals only those whose questions were all
answered. A host with one recorder therefore seldom seals. The outputs in its journal are hidden at once, and their room is freed by a later prune.

`a_prune_keeps_the_times_of_values_that_were_stored_while_a_recorder_was_away`, in `lockstep/tests/service/pruning.rs`, failed before. Its
first form counted equal times before and after, which a busy machine could have upset. It now notes the clock while each recorder is paused.
