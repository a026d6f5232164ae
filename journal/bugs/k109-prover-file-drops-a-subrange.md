# K109: the prover's file dropped a subrange

Model-run outside testing of 0.5.0 found it, with the script `prover_file_drops_a_subrange`. An output left its subrange, and the prover's file had no word of the range.

**Cause.** Only inputs were given their ranges.

**Fix.** Each other subrange is a property in the file, and the judge evaluates it. It refuses when Kind 2 is named, and warns otherwise. `verify` and the checker still do not evaluate subranges.

**Test:** `the_text_for_a_prover_has_each_subrange_as_a_property` in `reference/tests/properties.rs`.
