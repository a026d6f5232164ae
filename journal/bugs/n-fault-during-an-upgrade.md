# A fault during an upgrade's restart stalls the zone until it is over

[Fixed since](k40-fault-during-an-upgrade.md). One of three hosts was frozen just as `upgrade` ended another host's nodes. No stream had a count for the 60 s that the trial lasted, although two hosts were up. The upgrade halted, and named a fallen lamp.

We had first taken this for a stall of 2 s, from one trial with a kill. A first test froze the host when it saw the command's message, and passed 7 times of 7. It most likely came too late.

## Cause

By reading: a host's ports end with its process, and the recorder's footprint is beside those. So the new recorder cannot know that its disk is no old copy, and it waits for both peers.
The two that are up have had no time to write off the third.

The likely fix is to hand the footprint over to the new process, which has replaced the old one with no reboot in between. That was not built for 0.5.0.

Test: `a_host_that_falls_silent_while_another_restarts_stalls_no_stream_for_a_second`.
