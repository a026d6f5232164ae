# New: a map that parted the coils of a record's field was accepted

Found by model-run outside testing. 0.4.0 has it too.

A record had an enum and a boolean. The enum's Red coil was beside the boolean's, and its Green coil elsewhere. At every train the device showed Green with the boolean of the next tick.

The check for torn records went by the fields' names, so the lone coil passed for a repeater of the enum. Now a field's coils must share the record's request, and across devices a record's coils are
compared by the values for which they are on. A repeater on the same unit as its head is refused with it, since nothing tells the two apart.

Test: `a_map_that_parts_the_coils_of_one_field_is_refused`, in `crates/lockstep/tests/field/modbus/records.rs`.
