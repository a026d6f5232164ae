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
leaves a `gap` event. Among a stopped deployment's bundles, a host is named whose data and stop are both missing.

## Lists that passed for whole ones

Outside testing found the first three of these, and reading the others.

| Case | Now |
|---|---|
| A silent host or a `gap` left the exit code at 0. | It is 1, after the list. |
| A disk that was put back showed only as a crash. | A start says whether its data is a copy, and which was its last observation there. Either can show a `gap`. |
| A backup did not know who had been silent. | It notes the host as unheard, which is a `gap` until a later backup hears it. |
| Nor did a change that retired a dead host. | The hosts that stage it note the same. |
| A host that could not write its events answered without them. | It answers from memory too, and gives them to its keepers. |
| An old copy among gathered bundles passed for the host's last data. | It must have the last observation that any host has of it. |
| `--from` missed a `gap` that began on an earlier day. | Earlier days are then read too. |

The cost: after a lost disk, `events` exits 1 for good unless `--from` is after the gap. Data that is only moved after a crash leaves a gap too.

## A limit

No gap follows a known stop. So a start after it is lost in silence, if the host passes nothing on and its disk is then lost or put back. No other host has a trace of that start. To list a gap there all the same would
fail `events` for good after every planned replacement and every restore. The two histories "stop, then put back" and "stop, run unheard, then put back" leave the same bytes on every disk. `a_start_that_nobody_heard_after_a_stop_is_listed_if_the_hosts_disk_survives` tests what does hold. Nor can an image of a whole disk be told from a crash, if it has all that was passed on.

Tests: `crates/lockstep/tests/service/outposts.rs`, and the first of `retiring.rs`.
