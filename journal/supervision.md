# Supervising hundreds of processes

## Problem

Users of comparable systems report orphans after a killed launcher, port clashes between runs and
hangs at shutdown (a study made before the build). We have 655 processes at 640 controllers, a limit
of 1,024 open files, and 300 ms for a whole recovery. The options below were weighed by argument;
only the chosen ones were built.

## Choices

**One SIGCHLD handler and `wait`.** An async child handle or a pipe for each node costs a descriptor
each, which ends at about 1,000 nodes. With `wait` the supervisor had 23 files open at 640 controllers,
and it also learns of pauses, whoever sent the signal. A test runs 70 controllers under a limit of 64.

**The child asks for the parent-death signal itself**, and then checks that its parent is still the one
that it was told of. Asking between fork and exec needs `unsafe`, and a true fork of a large supervisor
in place of `posix_spawn`. The signal follows the *thread* that started the child, so the supervisor is
a single-threaded runtime on the main thread.

**Every node is ended with SIGKILL.** Nodes must survive that anyway. So there is no shutdown code, a
paused node cannot hang the end, and every run exercises the crash path.

**A janitor for the port files.** They are on tmpfs, where leftovers hold memory. Anonymous memory files
would vanish by themselves, but the supervisor would have to hold one descriptor for each. So one extra
process waits for its pipe to close and removes the directory; if that is killed too, the next run
sweeps directories that nobody has locked.

**Ports in claimed blocks.** A restarted recorder must get its old port. Binding in the supervisor and
handing the socket down guarantees that, but then a dead recorder's port accepts connections and leaves
them waiting, where a refusal lets a client move on at once. Ports from the kernel's own range can be
taken by any outgoing connection while the node is down. So a run takes blocks of 32 below that range,
and holds one UDP port of each as its claim.

**Back off only for a node's own failures.** A node killed from outside restarts at once, however often.

**Messages go through a thread that may drop them**, so that a stopped terminal delays no restart.

## Measured

Junctions, 640 controllers, one run on a loaded 32-core machine (load 30), polling `status`:

| | |
|---|---|
| from `run` to the run's directory, planning included | 0.51 s |
| to the first saved tick / to a tick on every stream | 0.75 s / 1.15 s |
| from a SIGKILL to the new process, 20 kills | 1.5 to 2.2 ms |
| the supervisor's CPU | 0.26 us a controller-tick |
| `status --json`, healthy | 22 ms |
| `stop` | 0.18 s |
| resuming after a SIGKILL of everything, until every stream moves | 1.9, 2.0, 2.1 and 3.1 s |

A resume is slower than a first start. All controllers were running after 1.1 s; the health cells then
showed the last buffers replaying some 45 ticks at about 47 a second. The 3.1 s came after a run in
which 20 controllers had been killed and a zone paused; its cause was not found.

## What went wrong

- The first run at 640 sat at 99 of 100 ticks for ever, with 100 on the disks. Recorders served up to the
  settled length in their journal, which is written only with a log's next change. A small run had
  passed. Waiting for the exact last tick is what showed it.
- A controller named `feed-0` shared its files with the feeder. The prefix is now reserved.
- `host` accepted a local run's directory as a bundle, found its data directory empty, and began again
  at tick 0 under the same identity. It is now refused.
- SIGTERM to one host told clients that the run was ending. After a rolling reboot a `watch` would have
  heard that from every host. Only `stop` says so now. This one was found by reading.
