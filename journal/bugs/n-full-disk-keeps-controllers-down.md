# New: a host with a full disk could not start its controllers

Found by model-run outside testing. 0.4.0 has it too.

A full disk should cost one recorder. But the host exited if it could not write the drivers' catalogue, even with no field input.

It now says so and goes on. It already looked every 2 s whether the catalogue was lost, and writes it once there is room. Until then no driver can join, so inputs stall or take their safe values, and lamps fall.

Test: `controllers_start_although_the_catalogue_cannot_be_written_and_drivers_join_once_it_can`, in `crates/lockstep/tests/field/rejoining.rs`.
