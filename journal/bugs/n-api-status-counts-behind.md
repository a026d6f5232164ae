# New: `/v1/status` counted fewer ticks than an earlier `status`

Found by model-run outside testing. The console answered from a survey that was up to 250 ms old.

It now waits for one that begins after the request. Requests that wait together share it. The cost is a survey's time for each answer, and no pause between surveys while a client asks without one.
Frames, chains and metrics still use the older survey.

`the_apis_status_counts_no_fewer_ticks_than_an_earlier_command`, in `crates/lockstep/tests/cluster/readers.rs`, failed before.
