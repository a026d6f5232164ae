# K107: a property beside an imported node vanished

Model-run outside testing of 0.5.0 found it, with the script `property_beside_an_imported_node_vanishes`. `reference` said nothing of a broken property in a call that had an imported node in an argument.

**Cause.** The whole equation is replaced by a stand-in, so its calls never exist.

**Fix.** `lustre/src/check/omitted.rs` lists the properties and `assert`s of all such calls as not evaluated.

**Test:** `a_property_of_a_call_that_cannot_be_run_is_listed` in `reference/tests/properties.rs`.
