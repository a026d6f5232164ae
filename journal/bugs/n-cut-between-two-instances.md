# New: a cut between a controller's two hosts stalled it for good

Found by model-run outside testing, in 3 runs of 3. 0.4.0 stalls too.

Two neighbours each had their standby on the other's host, both hosts had recorders, and only the link between the two was cut. Moving either controller would have ended the stall, but none was moved.

A standby probes its neighbours once the leader's note asks for that, and it believed a note only from two recorders. Only the third still heard both instances. The other two showed the note from before the cut, and outvoted it.

A standby now probes if any recorder says that it is asked. That is safe on any word, since it only measures, and an election still takes two recorders.

Cost: if a recorder dies while a leader is asking, the standby goes on probing until that recorder is back. The rest of a note still needs two recorders, so in such a cut the instances hear nothing new of each other's trains and lamps.

Test: `a_cut_between_two_hosts_that_have_recorders_and_each_others_standbys_ends_in_a_takeover`, in `sim/tests/cuts.rs`.
