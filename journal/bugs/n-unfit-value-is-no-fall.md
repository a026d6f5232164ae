# New: a Modbus output that did not fit its register fell with no event

Found by model-run outside testing. 0.4.0 has it too.

An output went from 80 to 70,000 in a register of 16 bits. The gateway wrote the safe value, but `events` had no `fall`, and `lamp_falls` stayed 0. It reported the value that was due as written. It now reports the one that it wrote.

Test: `a_value_that_does_not_fit_its_register_is_listed_as_a_fall`, in `crates/lockstep/tests/field/modbus/maps.rs`.
