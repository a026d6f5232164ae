# A restore began from a state that one machine had worked out

Found by listing what was still trusted after [K110](k110-checkers-bad-bit.md).

- **How it showed:** With one bit changed in a backup's last state, `replay` and the restored controllers had a wrong count, and `verify` passed.
- **Cause:** A backup's closing state, and the checkpoints that `backup` added, counted like those of a change, which a second host has checked.
- **Fix:** No replay begins at the closing state of a stored backup, and `backup` adds no checkpoint. A restore replays from the last checkpoint that counts. It goes on only from a state that has been worked out twice, and the backup's own counts as once. If it outvotes the backup, its replay must also give every saved value.
- **Rejected:** Two replays inside `backup`, since one bad processor gives both. And a refusal when the states differ, since that backup may be all that is left.
- **Cost:** Up to a minute of ticks more to replay, and twice that for a restore from a stopped run. A backup of 0.5.0 has no checkpoint that counts, so its last plan is replayed whole.
- **Test:** `a_wrong_state_at_the_end_of_a_backup_reaches_no_replay_and_no_restored_controller`.

## What stays: the base that 0.5.0 stored

The inputs behind it are deleted, and the saved values after it agree with it, or the checker would have raised an alarm. So a history with a wrong base is byte for byte a sound history with other early inputs, and no reader of a backup or of volumes can tell the two apart.
Only the running controllers know better. Their snapshots are of stages' buffers, at ticks of their own, and nothing maps them back to the model's memories. That comparison could refuse a change, but could mend no replay. It was not built.
`a_wrong_base_of_an_earlier_release_reaches_no_controller` is expected to fail.
