# New: a bundle that was issued after a change could not be opened

Found by upgrading deployments that `18f93c1f` had made, changing them, and issuing a bundle. It showed in 4 runs of 4.

- **How it showed.** `issue` exited 0. A command on the new bundle then failed with `earlier.bin: No such file or directory`.
- **Cause.** `issue` had its own list of a client's files. A change had since come to split the past into two files, and every test issued its bundles before its change.
- **Fix.** `names::OF_CLIENT` is the one list of a client's binary files.
- **Test.** `a_bundle_that_is_issued_after_a_change_reads_the_ticks_of_both_plans`.
