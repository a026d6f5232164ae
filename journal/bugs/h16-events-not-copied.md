# H16: events stopped being copied, and an upgrade lost the last ones

Found by model-run outside testing of 0.4.0.

A host filled a request with 1 MiB of events and one line more, and its keeper took at most 1 MiB. So once that much was waiting, every request was refused, for ever.
Requests are now 64 KiB and a line, and that route takes 64 MiB. Shrinking the request alone was the first idea, but one long line, or the list of all pages after some
years, would have met the same limit.

A host passed on its last events at SIGTERM, but not when `stop` ended it. It now does both. At a `stop` its keepers end too, so they stay for a second.

That left a host which took the `stop` over a second late with the only copy of its last events. Now each host says on its ending when it has passed them on, and `stop` holds the
endings of all until the last has. Stopping the keepers last was the other idea, but standbys would take over from the hosts that went first.

Cost: a deployment's hosts end up to 1 s later at a `stop`, or up to 5 s if one is silent. `stop` makes two connections to each.

A host that does not take the `stop`, which names it, still has the only copy of what it sees from then on, until it and a keeper next run. No fix is possible, since nobody is left to copy to.
The test that was expected to fail asked for just that, and the present one has a host that is 2 s late.

Nor can a host that dies pass on its last moment. `events` warned of that only while the host was silent. A start now says whether its disk had a logbook, and one with none that follows no stop
leaves a `gap` event. Among a stopped deployment's bundles, a host is named whose data and stop are both missing. A disk that is put back shows only as a start after a crash, and a backup does not know who was silent.
A test of the disk that is put back is expected to fail.

Tests: `crates/lockstep/tests/service/outposts.rs`.
