# New: `stop` missed a restore that was still being planned

Found by model-run outside testing. 0.4.0 has it too.

- **How it showed.** `stop` came while `run` held a backup's directory. It exited 1 after 16 s, and the run went on.
- **Cause.** It read the directory once, and a backup has no address.
- **Fix.** It waits until the directory has a plan or is free, and says so.
- **Cost.** That wait has no limit, since planning has none.
- **Test.** `a_stop_ends_a_restore_that_was_still_being_planned` failed before.
