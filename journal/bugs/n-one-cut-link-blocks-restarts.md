# New: with one link down, two recorders could not restart

Found by model-run outside testing, in 3 runs of 3. It was a stall. In 0.4.0 every start needed both peers.

Only A and C were cut from each other, so nobody was written off. The recorders A and B were killed once, and the zone stood until the link was mended.

- **Cause.** B heard both peers, and so gave up being sure of its disk, as it had no need of that. But A could do without C only beside a B that was sure.
- **Fix.** A start that was sure of its disk, and ends closed without copying, stays sure.
- **Test.** `two_recorders_restart_although_one_cannot_reach_the_third`, in `quorum`, also without its rule.

## Open in 0.5.0

[A detour](k2-restarts-beside-a-cut-link.md) has since ended both.

If both hosts reboot, neither is sure, and A waits for the link. It cannot go on with B alone: B's disk may be old, and lack what it committed with C. Nor can B's word for C do, since only C may know the number of an earlier
start of A. B would have to carry A's questions to C, which was not tried.

`two_hosts_reboot_although_one_cannot_reach_the_third` is expected to fail.

Model-run outside testing of the fix killed B again before it had served, and the zone waited too. A footprint makes a restart sure only if its last start has served. No fix was tried.
`a_recorder_that_is_killed_again_before_it_serves_restarts_beside_a_cut_link` is expected to fail.

## Why both stay

Each would take a new rule of the log, for a stall that needs a cut link and two restarts, and that ends when the link is mended.

- To carry A's questions through B adds a second path for a start's survey. Every argument that a start has heard both peers itself, with a fresh nonce, would have to be made again for it.
- To keep B sure through a start that has not served is close to a fix that [was taken back](d9-second-recorder-cannot-restart.md#two-waits-whose-first-fixes-were-taken-back). B hears both peers here, so each of its starts takes a
  new number, and killed starts that stayed sure once counted their way past a write-off. That made about 155 saved ticks anew.
