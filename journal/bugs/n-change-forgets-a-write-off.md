# New: a change forgets that a recorder was written off

Found by model-run outside testing of [the fix for a dead host](d9-second-recorder-cannot-restart.md), in 3 runs of 3. It is open, and no fix was tried. It is a stall.

A new plan's stores are made with no write-off. So for 6 s after each `change`, a power cut or the restart of a supervisor keeps the zone down until the dead host is back or replaced, however long that has been dead.

Both new stores could begin with the write-off. They are made when the change is staged, so a third that comes back before the switch would then have to start again.

Test, expected to fail: `a_zone_starts_after_a_power_cut_just_after_a_change`, in `quorum`.
