# K158: one cut link stalled two hosts that stand by for each other

Model-run outside testing of 0.5.0 found it, with the script `one_cut_link_stalls_paired_hosts`. No lead moved in 40 s, although either host could run the whole line.

**Cause.** A standby is elected if it misses fewer neighbours. At the boundary each instance misses one, and nothing moved several leads together.

**Fix.** [The supervisors take turns to hand over all such leads](../breaking-a-tie.md).

**Tests.** `streams_go_on_while_the_link_between_two_hosts_that_stand_by_for_each_other_is_cut` on real processes, and the cut links of `small-machines/tests/leads.rs`.
