# New: an instance lacked a driver, while `status` said healthy and `switch` handed over

Model-run outside testing found both causes.

## Streams shared their bits

A driver's pulse had 64 bits for its lamps. On a controller with more streams, a live driver covered the bits of a dead one. So no standby took over, and nobody wrote those lamps.

The pulse now has a bit for each of 1,024 streams. Its cell grows by 10 bytes for each 64. Test: `a_driver_is_missed_beside_one_of_over_64_lamps`.

Still open: the count travels to the recorders in one byte, so a loss is not seen while 255 other lamps of that controller have a driver. A wider count changes the notes, whose fields are already cut to fit their cells.
That was not tried. `or_of_over_255` is expected to fail.

## Counts were compared, not sets

If the leader lacked one driver and the standby another, they passed for equals. A `switch` then left a lamp undriven, or made a clear track occupied.

Each instance's health now has a digest of what it lacks. That is enough: a standby that lacks more lacks something that the leader has, and one that lacks fewer takes over by itself.

Tests: `a_driver_of_lamps_is_missed_although_the_leader_lacks_another` and `so_is_one_of_sensors`, in `lockstep/tests/field/lacks.rs`.
