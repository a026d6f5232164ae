# K108: a named block property was not evaluated

Model-run outside testing of 0.5.0 found it, with the script `named_block_property_is_not_evaluated`. `(*%PROPERTY "safe": e; *)` gave a warning about its syntax.

**Cause.** The colon was taken only before the name.

**Fix.** It is taken after the name too.

**Test:** `each_spelling_of_a_property_is_evaluated_and_named` in `reference/tests/properties.rs`.
