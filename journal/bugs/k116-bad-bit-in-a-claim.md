# K116: a bad bit in a supervisor's claim made a zone refuse its sound disks

Found by model-run outside testing.

## How it showed

Nothing showed until that host restarted. Its controller then claimed entries that had never been, and the audit called all three disks old.

## Cause

The supervisor kept each claim in one unchecked copy, only ever raised it, and stored it under a sound checksum.

## Fix

Each claim has a checksum in memory. One that fails it says nothing, and the controller's next report replaces it. A flip in the microseconds between that check and the file's checksum is not caught. A claim that is already stored wrongly stays, and the log's rules are unchanged.

## Test

`a_count_that_a_bad_bit_has_raised_is_not_stored_and_gives_way_to_the_next_report` in `crates/tools/deploy/src/notes/witness.rs`.
