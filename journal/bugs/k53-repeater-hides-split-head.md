# K53: A whole repeater hid a split head

Found by model-run outside testing. A signal showed Red and Green together for one answer's time.

## Cause

Each part was compared only with the largest.

## Fix

Of any two parts, one must contain the other. A check for each unit would have missed a head that is split over two units. Lone indicators for two different values are now refused beside a whole head, as they were without one.

## Test

`a_map_on_which_a_lamp_or_record_could_be_seen_in_parts_is_refused` in `crates/lockstep/tests/field/modbus`.
