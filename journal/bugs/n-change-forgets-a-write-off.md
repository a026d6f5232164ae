# New: a change forgot that a recorder was written off

Found by model-run outside testing of [the fix for a dead host](d9-second-recorder-cannot-restart.md), in 3 runs of 3. It was a stall.

A new plan's stores were made with no write-off. So for 6 s after each `change`, a power cut or the restart of a supervisor kept the zone down until the dead host was back or replaced, however long that had been dead. So did the death of a recorder at the switch.

`change` now tells each host which ones it goes on without, and the new stores are made with those written off. That costs nothing: a recorder that has missed the staging needed both peers for its first start anyway.
A host that dies later in the change is written off after 5 s, like any other.

Tests: `a_zone_starts_after_a_power_cut_just_after_a_change` in `quorum`, and `a_zone_starts_after_a_power_cut_that_follows_a_change_at_once` on real processes.
