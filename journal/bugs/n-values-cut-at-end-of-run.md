# N: `/v1/values` on a run's own console was cut off at the run's end

Found by model-run outside testing during the fixes. After `stop` there was no `end` event, and a reader that was a little behind could lose the last values.

`run` killed its console once the supervisor had no listeners. But a follower lets go of the supervisor before it reads the last values from the disks, which it can
do only once `run` has let go of those.

`run` now tells its console to end, frees the directory, and waits for up to 10 s. The console closes its port at once, so that a resumed run can have it, and ends
when the socket has every follower's last message. The end of a response's body would be too early a sign, since the server still holds some of it.

It costs `run` that wait while someone follows values, but not `stop`. `tests/cluster/readers.rs` shows it.
