# A real-time thread that spins on a channel

## Problem

In a run of `junctions` at three sites, one event caused about 650 of 806 falls. One host's recorder used 1,010 ms of CPU in a second, with 4% stolen. A bare timer above its rank was only 54 ms late, but bare datagrams were nearly a second late in both directions.
That is a real-time thread that spins until the kernel throttles it.

The standard library's channels spin without bound if a sender has claimed a slot and has yet to fill it. A recorder's timer can preempt its own thread for HTTP at just that point, and on one core the sender then never runs. We found this by reading, and have no trace of that event.

## Choice

A ranked thread now receives only from `flume`, built without its spin locks, so it sleeps on a mutex and the sender gets the core. That covers recorders, media, linkers and `stderr::say`.

Two standard channels stay, on which the committing thread only sends.

| Channel | Why it stays |
|---|---|
| Records for the mirror | A sole sender never spins. With a mutex, a starved reader could hold up a commit. |
| Jobs for the sealer | `flume` keeps queued messages when the receiver ends, so whoever waits for a failed sealer would wait for ever. A sender can spin only if another is preempted while it adds a block, and the committing thread sends once in 16 MiB. |
