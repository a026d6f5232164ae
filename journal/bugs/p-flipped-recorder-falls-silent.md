# A recorder with flipped bits falls silent for good

This bug is open. `bad_memory_in_a_recorder_gives_no_wrong_value_and_no_lasting_stall` found it, and fails now and then for it.

## How it showed

The test gave up waiting for a recorder to serve. We repeated its trial, ten at a time on eight cores. It failed in 2 of the first 80 runs of `d7bb34b9`, and in 1 of the first 90 of 0.5.0, so the bug is not new.

We read the two records of `d7bb34b9`. The flipped recorder was alive, but `status` had no answer from it after a minute. In one, a second recorder had restarted and waited for the silent one, so the zone stalled.

## Cause

By reading, nothing ends a recorder that hangs: the supervisor's watchdog covers only controllers, media and feeders. We have not seen where the recorder hangs.

## What to try

No fix has been tried. The supervisor could end a recorder that listens but has not answered for many seconds, unless one of its threads is stopped or waits for the disk. That would not cover a recorder that hangs before it listens.
