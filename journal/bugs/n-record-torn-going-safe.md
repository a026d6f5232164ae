# New: a record showed Red and Green together on its way to its safe values

Found by model-run outside testing. [W5's fix](w5-green-outlasts-its-limit.md) caused it at a SIGTERM, where 0.4.0 does not have it.

A head was a record of three coils in one request. At a SIGTERM, or when its instance was no longer known to lead, Red went on in one request and Green off in a second.

A gateway that does not repeat its writes leaves out what the device has acknowledged, and decided that for each field. Yellow was off already, so the request was cut there. By reading, that also left a field as the other
host's gateway had written it.

Now all of a record's fields are due if any is, by one reading of the clock, and all of them in a request are written if any is. A repeater that fails still does not keep the sound head from being left alone.

Test: `a_record_is_written_whole_although_a_field_has_its_safe_value_already`, in `crates/lockstep/tests/field/modbus/records.rs`.
