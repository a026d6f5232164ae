# New: an `export` of a stopped run failed if the run resumed slowly meanwhile

Found by reading, after `a_run_resumes_beside_a_reader_that_is_suspended_while_it_opens_the_disks` had failed once on a busy machine with exit 1. That output was not kept, and 114 more runs at a load of over 200 passed, so this may not have been its cause.

Once a run had taken the directory, a reader let go of what it had read from the disks, and asked the recorders. It gave up if they did not answer within 5 s on their old ports.

Saved values never change, so it now takes them from the disks as it last read them, and confirms its counts there too. It asks the run only for what those lack, or for new counts.
A reader that has yet to open the disks still fails after 5 s of such a start.

Test: `a_reader_that_has_opened_the_disks_needs_nothing_of_a_run_that_is_slow_to_start`, in `lockstep/tests/service/readers.rs`.
