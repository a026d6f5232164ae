# New: a `watch` missed a `stop`, and never ended

Found by model-run outside testing during the fixes, and in 0.4.0 too. A host says that it has ended only once, on a connection that the client holds.

| When | Cause | Fix |
|---|---|---|
| The watch was still in an earlier plan's ticks. | It connected only once it had reached the present plan's. | It listens from its start. Once the run is over, volumes that are out of reach are an error, and no stall. |
| It was read slowly, through a change or a host's restart. | The connections shared a thread with those for values, which blocks while the queue is full. And a new plan's hosts refused an old plan's client. | They have a thread of their own, last through a change, and any plan's client may make one. |
| All hosts had lost power a few seconds before. This was a lead of the testing of 0.4.0. | Such a machine closes no connection. The first TCP probe came after 10 s, when the hosts had come back and been stopped. | A silent connection is probed each second. It is still given up after 19 s. |

I first meant to send heartbeats, and to connect again after a silence. But a client that has been paused would then drop a connection with the farewell still in it.

A watch that begins once a deployment has stopped waits, with or without an earlier plan, and reports a stall. From another machine that is a crashed deployment, and the
manual says so. So does one whose hosts are stopped within about a second of their return from a power cut.

The same lead had an `export` that failed with "the plan has just been changed". It had met the switch of its bundle's files half done, and so did not find the plan changed.
It now completes that switch, and begins again. An age of `watch` that was once 220 ms too low did not show again, and I found no cause by reading.

Cost: a thread and a runtime more for each watch, and a packet a second on each idle connection.

Tests: `tests/service/away.rs`, `tests/service/files/decided.rs`, and `net/src/dialler.rs`, which checks only the probes' settings, since losing a reset takes root.
