# K100: a longer array gave a ghost to another signal

Model-run outside testing of 0.5.0 found it, with the script `grown_array_gives_a_ghost_to_another_signal`. One signal inherited another's count, and raised a false alarm.

**Cause.** Calls were paired by the paths of `replay`, which count an array's calls from the last.

**Fix.** [Calls are paired by rows, proof and homes](../histories-of-properties.md).

**Test:** `a_ghost_stays_with_its_element_of_an_array_that_grows_and_follows_the_rows_that_move_it` in `carry/tests/carry/properties.rs`.
