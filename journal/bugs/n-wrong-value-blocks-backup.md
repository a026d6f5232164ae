# New: once a wrong value was in a controller's state, `backup` and `change` failed for good

Found by model-run outside testing. It takes a machine that computes wrongly, which is not a covered fault, but those two commands are the remedy.

Both replay from the last checkpoint, and ended at the first value that differed. With a wrong state there always is one.

The replay's own state follows from the committed inputs, and is right whatever was saved. So both now go on, and say which value was wrong. So does a
restore of such a backup. A `change` goes on only if it could list a wrong value before it began, so that one without `--yes` shows it. An upgrade still
refuses, since there the reference may be what has changed. A value that lacks its inputs still ends all of them.

Test: `a_run_with_a_wrong_state_is_backed_up_and_a_change_or_a_restore_mends_it`, in `lockstep/tests/service/wrong_values.rs`.
