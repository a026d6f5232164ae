# A recorder with flipped bits falls silent for good

`bad_memory_in_a_recorder_gives_no_wrong_value_and_no_lasting_stall` found it.

## How it showed

The test gave up waiting for a recorder to serve. We repeated its trial, ten at a time on eight cores. It failed in 9 of 111 runs of `d7bb34b9`, and in 2 of 145 runs of 0.5.0. So the bug is not new. We do not know why it has become more frequent.

In all eleven, a flipped recorder was alive, but `status` had no answer from it after a minute. In two, another recorder had to start again, and the zone stalled.

## The first fix, and why it was not enough

The supervisor ended a recorder that let four questions in a row time out, unless a thread of it was stopped or waited for a disk. That was made by reading alone. The trial then passed 84 times in a row, which proves little.
So we flipped eight bits in one recorder again and again, and attached a debugger to each that had not served for 6 s. Of 1,947 such faults, 6 left it so, and the first fix ended only 2 of those.

| What the debugger showed | Why it lived on |
|---|---|
| The main thread spun in a damaged channel, or slept in the join of a thread that did. | Nothing watched a recorder's loop. It was ended only if its server happened to hang too. |
| The server waited for a lock, while the main thread went on committing. | A thread that commits is mostly found waiting for the disk, so four questions in a row never counted. |
| A thread had panicked, and every question then panicked on the poisoned lock. | Only a release aborts at a panic, and the tests use another build. A broken connection was no time-out. This may be why the trial failed more often than on the release. |
| A flipped offset had the journal list blank pages without end, at over 100 MB a second. | As in the first row. |

## Fix

- A recorder shows a pulse, and the watchdog ends it after 15 s of sleep or of processor time without one, also before it listens. That doubles each time, so a long audit is finished in the end.
- Any failure of a question counts, unless the host is to blame or the server is crowded. A main thread whose pulse moves is not taken to be held up.
- A node aborts at a panic in every build.
- A journal whose offset is far beyond its file ends the recorder as faulty.

Of 2,734 such faults since, 8 left a recorder not serving for 6 s, and each was ended within 23 s.

**Cost.** A recorder whose disk hangs in a way that the kernel shows as plain sleep is started again after 15 s.

## Tests

`a_recorder_that_sleeps_for_ever_before_it_listens_is_ended_and_started_again` on real processes, and the allowances in `watchdog.rs`. The other three parts have only the trial above.
