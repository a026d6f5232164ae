# D4: a killed run refused the model that had been decided, if a client looked at it

Found by model-run outside testing of 0.4.0, and later as a rare failure of `a_crash_at_any_step_leaves_the_old_plan_or_the_new` on a busy machine. A run was killed between the
decision of a change and the switch. The next `run` refused the new model, and a `watch` said that the change was still being decided.

Whoever opens such a run asks its disks what was decided, and any error passed for "nothing". That included disks which a dying recorder or another reader still held.
It now waits for them, and fails if they stay in use. A reader that finds another at the same work leaves it to that one.

The audit of a stopped deployment's linked zones had the same mistake, which a review found by reading. If any disk was in use, the audit was left out, and `export` printed
an old zone's ticks with exit 0. It waits in the same way.

Tests: `a_decided_change_is_completed_although_a_disk_is_in_use_at_first`, and `a_stopped_zone_that_is_old_is_not_read_and_the_others_are`.
