# A real-time thread that spins on a channel

## Problem

In a run of `junctions` at three sites, one event caused about 650 of 806 falls. One host's recorder used 1,010 ms of CPU in a second, with 4% stolen. A bare timer above its rank was only 54 ms late, but bare datagrams were nearly a second late in both directions.
That is a real-time thread that spins until the kernel throttles it.

The standard library's channels spin without bound if a sender has claimed a slot and has yet to fill it. A recorder's timer can preempt its own thread for HTTP at just that point, and on one core the sender then never runs. We found this by reading, and have no trace of that event. A like stall showed in three of the next four runs.

A bare program then had a real-time thread drain a channel every 200 us, while an ordinary thread on the same core kept sending. In two runs of 2 s, the longest drain took **1,003 and 1,000 ms with the standard channel, and 0.11 and 0.07 ms with `flume`**.
The fix has not run on rented machines, and no test or lint keeps a standard channel from coming back.

## Choice

A ranked thread now receives only from `flume`, built without its spin locks, so it sleeps on a mutex and the sender gets the core. That covers recorders, media, linkers and `stderr::say`.

Two standard channels stay, on which the committing thread only sends.

| Channel | Why it stays |
|---|---|
| Records for the mirror | A sole sender never spins. With a mutex, a starved reader could hold up a commit. |
| Jobs for the sealer | `flume` keeps queued messages when the receiver ends, so whoever waits for a failed sealer would wait for ever. A sender can spin only if another is preempted while it adds a block, and the committing thread sends once in 16 MiB. |
