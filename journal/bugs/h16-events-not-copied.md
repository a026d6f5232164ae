# H16: events stopped being copied, and an upgrade lost the last ones

Found by model-run outside testing of 0.4.0.

A host filled a request with 1 MiB of events and one line more, and its keeper took at most 1 MiB. So once that much was waiting, every request was refused, for ever.
Requests are now 64 KiB and a line, and that route takes 64 MiB. Shrinking the request alone was the first idea, but one long line, or the list of all pages after some
years, would have met the same limit.

A host passed on its last events at SIGTERM, but not when `stop` ended it. It now does both. At a `stop` its keepers end too, so they stay for a second.

Cost: a deployment's hosts with recorders end up to 1 s later at a `stop`. 

Still open: a host that is cut off at the `stop`, or over a second late, has the only copy of its last events.

Tests: `crates/lockstep/tests/service/outposts.rs`.
