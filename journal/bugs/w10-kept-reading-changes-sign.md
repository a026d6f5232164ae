# W10: a reading of -5 was latched as 2^64 - 5 after a change

Found by model-run outside testing of 0.4.0. The torn records under the same number have another cause.

## How it showed

A driver reported -5 once and then left the input out. A change made the input a `uint64`, and the model latched 18446744073709551611.

## Cause

A driver follows an integer's new range and leaves its bits alone. That is right except where the highest bit changes from a sign to a value.

## Fix

A signal remembers which of the two meanings any of its types has given that bit. A type with the other one makes it a dropped signal and a new
one, as when a boolean becomes a number. So the kept reading goes, and the driver is told.

Our first idea was to convert the kept reading. That leaves the same fault in a Rust program that goes on writing -5, and in outputs. Comparing only the last
two types would miss `int` to `uint32` to `uint64`.

## Cost

After such a change, the input has to be named again, and a stream followed again.

## Test

`a_negative_reading_is_not_kept_for_a_type_that_gives_its_bits_another_meaning` in `crates/lockstep/tests/field/owners.rs`.
