# K97: an `assert` blinded the check of a change

Model-run outside testing of 0.5.0 found it, with the script `assumption_blinds_the_check_of_a_change`. With `assert train => route` and a train present, `change` passed a state with two conflicting routes.

**Cause.** The judge tried the present inputs on the initial state, made all inputs behind a failing assumption unknown, and passed over unknown properties in silence. It also stopped at the first broken assumption anywhere in the model.

**Fix.** The inputs stay as they are for all ten ticks, and a broken assumption stops nothing. An input moves only if standing still would break its assumption without the change too, as for a heartbeat. It then takes a value that keeps the assumption (`reference/src/moves.rs`), so the properties still have values. If none of about 16 small moves does, it becomes unknown and its properties are named as not evaluated.

Holding every input was rejected, since no model with a watchdog property could then be changed. A change is now refused while a faulty sensor breaks both an assumption and a property.

**Test:** `no_assumption_hides_a_broken_property` in `carry/tests/carry/properties.rs`.
