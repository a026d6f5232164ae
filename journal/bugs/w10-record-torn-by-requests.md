# W10: a record was torn between two Modbus requests

Found by model-run outside testing of 0.4.0. The other half of W10, a reading that changed its sign, has a file of its own.

## How it showed

A record's two fields were in registers 124 and 125, behind 124 gauges. The model latched pairs that the device never held.

## Cause

Each request was filled to its limit, and only a single value was kept whole. Writes were cut in the same way, and a record whose fields lay apart was taken without a word.

## Fix

A full request is cut where its neighbours belong together least: between variables, or else within an array. A record that still takes several requests is refused, as
an input or an output.

Reading such a record twice until both agree was weighed. A field that never stands still would then cost the unit its lease, which invents trains. Arrays are not
refused: one of track circuits is commonly spread over many devices, and its elements mean something by themselves.

## Cost

A map with a record in two tables, or an output record on a device with `writes=single`, no longer starts. The remedy is to move the fields, or to make them variables.

## Tests

`a_request_that_is_full_is_cut_before_a_record_and_not_within_it` and `a_map_on_which_a_lamp_or_record_could_be_seen_in_parts_is_refused` in `crates/lockstep/tests/field/modbus/heads.rs`.
