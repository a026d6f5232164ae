# New: the gateway tore a record once a change had dropped its middle field

Found by model-run outside testing. [W11's fix](w11-trains-invented-on-a-sound-unit.md) caused it, and no release has it.

That fix left a dropped input out of its request, since its module may have been unplugged. That parted the request, also within a record, and up to a tenth of the ticks latched a record that the device never had. The
check for parted records runs only at the start.

A dropped address between two fields of one record is now read and ignored. If the device refuses it, the unit's scan fails and says so.

Test: `a_record_is_still_read_whole_once_a_change_has_dropped_a_field_within_it`, in `crates/lockstep/tests/field/modbus/units.rs`.
