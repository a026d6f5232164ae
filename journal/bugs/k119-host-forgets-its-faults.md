# K119: a host forgot its failed self-checks

Found by model-run outside testing.

## How it showed

A host that had failed two checks led again after a restart, with no `clear`.

## Cause

A fault was stored only after up to 3 s of waiting for the other instance. A failed write was never tried again. A failed look-up of the file counted as no file.

## Fix

A fault that is still being judged is stored at once, against the host. A failed write is tried again twice a second, and a failed look-up counts as damage. So a host that restarts within those 3 s is blamed even for a fault of the software. A host whose disk stays full until it restarts still forgets.

## Test

`a_fault_is_stored_before_the_other_instance_has_had_its_say` in `crates/lockstep/tests/cluster/faulty_machines.rs`, and `a_record_that_cannot_be_looked_up_is_not_taken_for_none` in `crates/tools/deploy/src/notes/faults.rs`. Only the outside script fills the disk.
