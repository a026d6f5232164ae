# Q2: deep checks that nothing ran, and tests that skipped themselves unseen

Known before, as K41.

The log's deep checks were `#[ignore]`d, since together they take hours of CPU. `.ci/run` now runs them beside everything else, in the scheduler's idle class, so that they take nothing from the tests on real processes.
Six were at first left out, and five of those had never finished. The search told apart states that differed only in what nothing reads again:

| Now dropped | Gain by itself |
|---|---|
| past disks, after the last fault that can use one; with it came a faster test for covered states | two checks that had not ended in 20 minutes took 1 and 5 |
| a restore whose disks and witness have been tried | 220,314 steps for 1,732,651, with the same 75,763 states |
| the other promiser's log, once a writer has read back | 6,765 states for 12,058, with two boots |
| receipts that only an audit reads | not measured |

We also dropped the answers to a round that a start has ended, and took that back: a late one can tell of a return, by rule 23. These runs had that reduction, and found no violation.
`.ci/run` still leaves out the last three.

| Check | States | CPU |
|---|---|---|
| `a_start_beside_one_peer_loses_nothing_if_a_disk_is_put_back_next` | 165,153 | 22 s |
| `a_write_off_and_an_old_disk_lose_nothing_under_two_boots` | 1,355,162 | 168 s |
| `old_disks_with_entries_that_were_never_committed_are_still_old` | seven searches | 169 s |
| `an_old_disk_loses_nothing_once_the_recorder_that_was_written_off_is_back` | 4,142,700 | 490 s |
| `three_boots_agree_with_marks_and_catch_up` | 2,660,410 | 492 s |
| `marks_hold_across_an_empty_disk` | 11,645,078 | 1,260 s |

Some tests pass without running if they lack a tool, a namespace, a high file limit or root. Five said so with `eprintln!`, which the harness hides for a test that passes. All now write to stderr itself, and
`.ci/run` fails if it finds such a line. The provers' traces are the exception, since they are not part of the project.
