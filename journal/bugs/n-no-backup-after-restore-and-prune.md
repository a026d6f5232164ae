# New: after a restore and a `prune`, no backup could be made

Found by model-run outside testing. Our fix of H7 caused it.

A backup of a running zone ends its chapter at the counts that it asked for first, and its last volume may have a few ticks more. Once that volume was pruned, `backup` took those
ticks for lost ones that it needed, although they are no part of the history. It now looks only at a chapter's own ticks.

Test: `a_run_that_was_restored_from_a_live_backup_is_backed_up_after_a_prune`, in `lockstep/tests/service/repeated_backup.rs`.
