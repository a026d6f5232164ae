# New: a recorder that is written off keeps a leader in place

Found by model-run outside testing, in 5 runs of 5. It is a stall, and is open. No fix was tried.

One recorder is cut off from the other two, and written off. The leader then hears only it and one other. No tick was saved in 25 s, although the standby reached all three.

By reading, the leader counts that recorder's echo, and so beats on, although its receipts no longer count.

Test, expected to fail: `a_recorder_that_is_written_off_keeps_no_leader_in_place`, in `quorum`.
