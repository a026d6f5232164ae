# New: two tests changed each other's run

CI found it once: `a_change_that_names_another_prover_takes_the_new_meaning` was told that another change had taken its place. It passed 24 of 24 times when rerun, so the cause is by reading.

Two tests resume copies of one archived run, with the same token and ports, and each makes a change. Until its own run has started, a test's commands can reach the other's. Both now wait for their own.
