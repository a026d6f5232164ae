# New: a replaced host and one old disk make saved ticks anew

Found by model-run outside testing, in 2 runs of 2. It is open, and no fix was tried. It came with [the write-off](d9-second-recorder-cannot-restart.md), so 0.4.0 does not have it.

A and B write C off, and an image of A is taken. B dies and is replaced, C comes back, and all three save more. After a power cut A is put back from the image, and starts beside the *old* B before the others are up. The two have one write-off,
and the image knows of no replacement, so they go on. Over 100 exported ticks got other values. Once the others were back, the zone refused to start.

`replace` ends a write-off without the peer that holds it. In a zone of three hosts that is linked to none, the two have just the disks that a power cut before the replacement would have left, and hear the same. So a fix must give up
the start after a power cut with one host dead, or ask a fourth party. Linked zones would catch it once they have stored the later era, by rule 22, but nothing makes the zone wait for that. Wiping the replaced machine prevents it.

Test, expected to fail: `a_replaced_host_beside_one_old_disk_loses_nothing`, in `quorum`.
