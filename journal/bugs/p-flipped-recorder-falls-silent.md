# A recorder with flipped bits falls silent for good

`bad_memory_in_a_recorder_gives_no_wrong_value_and_no_lasting_stall` found it.

## How it showed

The test gave up waiting for a recorder to serve. We repeated its trial, ten at a time on eight cores. It failed in 9 of 111 runs of `d7bb34b9`, and in 2 of 145 runs of 0.5.0. So the bug is not new. We do not know why it has become more frequent.

In all eleven, a flipped recorder was alive, but `status` had no answer from it after a minute. In two, another recorder had to start again, and the zone stalled.

## Cause

By reading, nothing ends a recorder that hangs: the supervisor's watchdog covers only controllers, media and feeders. We have not seen where the recorder hangs.

## Fix

The supervisor asks each of its recorders for its status, and ends one that listens but leaves four questions in a row unanswered, which takes about 20 s. A question does not count if a thread of the recorder is stopped or waits for a disk, or if the host cannot reach its own supervisor either.

That does not cover a recorder that hangs before it listens, or that answers while its main loop hangs.

## Test

Only the trial above shows the bug, and only now and then.
