# New: a host that had missed a change counted as whole after it was put back

Found by the control plane's simulator, in 48 of its first 300 seeds with several bad disks. It was then reproduced on real hosts of the last release, where a saved 7 at tick 1711 came back as 0.

h3 is down at a change, comes back, and serves. h1 dies, and h2 and h3 save more. Then h2 and h3 are put back from before the change, and all three start. Two such disks are no covered fault, but the
manual says that the zone then stops. It went on from h1's last tick.

## Cause

A host that was absent at a change makes an empty store that counts as whole, [unless it has lost its old one](h11-wiped-host-counts-as-whole.md). Data from before the change has the old store, so h3 did that a second time. With h1, the zone had two whole stores.

## Fix

A switch of plans is a start, which the neighbours note. So a host that lacks a noted start may have run the plan, and makes no store. It takes its starts back only after it has switched, so that a restart does not lose the evidence.

The first version still failed in 1 of 3,000 seeds. Another copy, which had no note, brought the news, and the plan was fetched before the answer of the host that had a note. A copy now follows only once every neighbour has answered, or after two seconds.

To make no store on any copy was weighed. A host whose data was only moved would then count as a lost disk, which [had been a bug](n-first-recorder-counts-as-lost.md) for spare hosts.

## What remains

If every host that has such a note is off or put back too, nobody can tell. The same holds for an image of a host that the missed change gave its first recorder, since a spare that was only wiped lacks starts too. Either store is an old disk to the log, which one disk of a zone may be.

Tests: `a_host_that_had_missed_the_change_is_a_lost_disk_when_it_is_put_back`, in `lockstep/tests/service/files/undone.rs`, and the simulator's rule `RestoredDoNotFound`.
