# New: `set x -1e-7` was refused as an unknown option

Found by model-run outside testing. The argument parser's own test for a negative number does not know a negative exponent. The value may now begin with a hyphen, and its type judges it.

Test: `a_negative_real_with_an_exponent_is_no_option`, in `lockstep/tests/cluster/commands.rs`.
