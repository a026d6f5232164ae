# K66: A gateway that ended put out the other host's lamp

Found by model-run outside testing. A dead unit kept it running for 3 s, in which a lamp on a sound unit fell once.

## Cause

It no longer sampled, and so took the other gateway for dead.

## Fix

While it ends, it rescues only on units that do not answer, since it is soon done with the others.

## Test

`a_gateway_that_ends_beside_a_dead_unit_leaves_the_other_hosts_lamp_lit` in `crates/host/modbus/tests/simulation`.
