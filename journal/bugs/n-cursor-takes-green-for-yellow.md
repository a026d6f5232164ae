# New: a cursor was not told that its Yellow ticks were now Green

Found by model-run outside testing. A change put `Yellow` where `Green` had been in an enum, a cursor printed those ticks, and a restore made them anew under the old model. The cursor went on with exit code 0.
Release 0.4.0 exits 1 in this case: [the fix of A6](a6-cursor-false-loss.md) caused it.

A bookmark's digests were of the saved bits, which mean nothing without their type. They are now of each value's text. That also tells `true` from `1`, and a change of type alone still alters no saved value's text.

Always comparing the [pedigree](a3-cursor-not-told.md) would have caught it too. It would also refuse a cursor whose ticks another plan has made again with the same values, though all of them can be compared.

Cost: a client with a cursor formats each value twice, and once each that it reads again. In Rust, `Bookmark::push` takes the type. A bookmark of 0.4.0 names no type, and is compared as before.

Test: `a_cursor_is_told_of_a_history_whose_values_have_the_same_bits_and_another_meaning`, in `lockstep/tests/cluster/cursors.rs`.
