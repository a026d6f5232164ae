# New: two tests failed for the user `nobody`

Found by running the README's test command in a fresh clone, without root.

## How it showed

`a_prune_by_another_user_than_the_owner_of_the_data_is_refused` and `a_run_resumes_beside_another_users_reader_that_is_suspended_while_it_copies_the_disks` failed. All other tests passed.

## Cause

Both give their files to user 65534, and skip themselves if that fails, as it does without root. But that user can give a file to itself, so they went on with data that was their own.

## Fix

Both use `Sandbox::give_away`, which picks a user other than its own.

## A third test

The same check of 0.5.0 failed `an_http_command_ends_at_its_time_out_and_when_its_client_is_cut_off`. It cuts its client off with a socket filter, and some kernels let only root put one on a TCP socket. It now skips itself there.
