# New: a `watch` that was behind at a `stop` and a resume stalled, and then failed or ended in mid-run

Found by model-run outside testing. 0.4.0 has it too.

The watch had heard the farewell of a run on one machine, and waited for its directory, which the next start held. It then took that start's count for the end, or asked at ports that the run had left.

A watch now follows a new start as it does a change, and knows one by the time of `network.json`. The disks may have been put back between the two. So each connection's first values
have their [pedigree](a3-cursor-not-told.md) compared with that of the delivered ones, in a deployment too.

Tests: `a_watch_that_has_missed_a_stop_follows_the_resumed_run_to_other_ports` and the next, in `lockstep/tests/service/watch.rs`.
