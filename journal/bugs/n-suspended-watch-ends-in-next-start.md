# New: in a deployment, a `watch` that slept through a stop ended in the midst of the next start

Found by model-run outside testing, also in 0.4.0. A suspended watch woke after a `stop` and a new start of the hosts. It printed some of the new start's ticks, and exited 0.

It found the three farewells in its sockets, left off following for good, and took the new recorders' counts for the run's last. The earlier fix for this went by a file that only a run on one machine has.

A watch now follows again as soon as a host is heard running. Before it ends, it asks each host that has said farewell once more, on a new connection, and goes on if one runs.

Waiting longer once a host's connection has closed would not have been enough: the watch may act on the farewell first, and the close may never arrive.

Cost: one request to each host at a watch's end, and up to 3 s if a host that has said farewell is silent by then.

Test: `a_watch_that_has_slept_through_a_stop_goes_on_with_the_next_start`, in `lockstep/tests/cluster/endings.rs`.
