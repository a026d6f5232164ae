# K36: `status` called a silent recorder "starting", and blamed a busy host for a slow link or disk

Found by model-run outside testing.

- **How it showed:** As the title says.
- **Cause:** A recorder with no answer got a starting recorder's reason. A late medium came before any lagging link or disk, wherever those were.
- **Fix:** A recorder that listens and does not answer is `hung`, which came with [another fix](p-flipped-recorder-falls-silent.md). A link or disks come first if their own hosts are not late.
- **Test:** `a_recorder_that_runs_and_has_not_answered_is_not_taken_for_sound`, and `a_busy_host_is_not_blamed_for_a_link_or_disks_that_lag_elsewhere`.
- **Cost and limits:** A host that is late and also has a lagging link or disk is still named as busy, since lateness lengthens both measurements.
