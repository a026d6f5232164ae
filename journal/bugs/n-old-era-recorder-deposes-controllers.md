# New: a recorder that was left in an old era kept controllers from starting

Found by model-run outside testing, in 5 runs of 5. It was a stall.

One recorder was cut off from its two peers, but not from the controllers. The two restarted and opened an era. Those controllers then saved 13 to 62 ticks in 25 s, until the cut ended.

- **Cause.** A recorder answered a writer of another era with a higher promise, to have it start again. The one that was left behind did so at every start, and a writer obeys any one promise.
- **Fix.** The recorder only shows its own era. The writer starts again once two show it another.
- **What would not do.** The writer could ignore that one promise, but a standby would still pass it on to the other recorders.
- **Cost.** None that we measured.
- **Test.** `a_recorder_that_is_left_in_an_old_era_deposes_no_writer`, in `quorum`.
