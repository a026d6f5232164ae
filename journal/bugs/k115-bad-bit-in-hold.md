# K115: a bad bit in the file `hold` stalled the railway for good

Found by model-run outside testing.

## How it showed

A controller that restarted after the flip led, and never fired. `status` blamed a change that nobody had made.

## Cause

A controller takes a file whose halves differ for one that is being written, and waits. The supervisor wrote the file only at its start and in a change.

## Fix

The supervisor reads the file every 2 s, and writes it again if it is damaged. A time limit in the controller was rejected, since it could run past a true hold.

## Test

`a_flip_in_the_file_that_holds_the_controllers_is_mended` in `crates/lockstep/tests/cluster/faulty_machines.rs`.
