# New: a register hid coils that show Yellow as Green

Found by model-run outside testing.
A map with a coil for Red alone is refused, but ran if the same device also had that output in a register. The check was given all of the output's points, and a register tells every value apart.
It now gets only the coils, since a register is a head of its own. Such a map needs `codes` on its coil.

Test: a case of `a_wrong_or_open_map_is_refused_with_its_line`, in `crates/lockstep/tests/field/modbus/maps.rs`.
