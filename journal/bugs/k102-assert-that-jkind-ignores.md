# K102: an `assert` that JKind ignores was assumed

Model-run outside testing of 0.5.0 found it, with the script `assert_that_jkind_ignores_hides_a_broken_property`. A called node's `assert` ended the check of a change, and was assumed in the prover's file.

**Cause.** The judge and the writer each decided what is assumed, and neither asked which prover was used.

**Fix.** `Assert::is_assumed` says it once. A called node's `assert` is assumed only when Kind 2 is named, and is a property in the file otherwise. No prover was run: what JKind does is taken from the finder's account.

**Test:** `the_text_for_a_prover_assumes_a_called_nodes_assert_only_for_kind_2` in `reference/tests/properties.rs`.
