# New: one flipped bit in a run's copy of its input file stalls it for good

Found by model-run outside testing during the fixes. It is open.

A resume with the same, sound file keeps the copy in `DIR/feed` if its header and length are right (`check_history` in `provision/src/local.rs`). Deleting the copy mends it.

Copying the file again at every resume fixed it, in three lines. That was taken back for now, because `a_node_that_cannot_start_fails_the_run_and_leaves_nothing` uses this very
damage to make a node fail, and needs another way first. A host's bundle has such a copy too, and no sound file at hand.

Test, expected to fail: `a_resume_mends_the_runs_copy_of_its_input_file`, in `crates/lockstep/tests/service/known_issues.rs`.
