# Three races in tests

Each failed in one of two whole runs of the same code. The causes are read from the messages. These changes have had no second reading.

| Test | Cause | Change |
|---|---|---|
| `a_devices_limits_are_named_when_met_and_kept_once_mapped` | The five coils went in two requests. | It accepts any split of the refused write, which is looser. |
| `a_change_and_a_prune_need_their_rights_and_have_their_operators_name` | The killed host's recorder still held its disk. | It repeats `prune` while the disk is in use, and fails on any other error. |
| `switch_home_does_not_take_a_silent_home_for_the_leader` | The paused host probably led for another home. | Every lead goes home before the pause. |
