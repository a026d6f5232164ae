# K12: a bad bit in code that a driver's channels share gives a wrong value (narrowed, and open)

Found by model-run outside testing.

## How it showed

Of 540 drivers with flips in their code, [one printed a wrong value](../two-channels-in-drivers.md). One flip in the libraries' tables of digits does it every time.

## Cause

Both channels call one copy of the libraries for numbers, JSON and memory.

## Fix

In `lockstep field`, channel B now converts each number back by the opposite routine: every number that it prints, and every integer that it reads. That costs one more conversion for each.

It does not cover reals that are read, the JSON parser, the routines for memory, or what the Modbus gateway's channels share. These were weighed for the rest, and none was built:

| Option | Verdict |
|---|---|
| Hash the program after both channels have run, and before anything leaves | It would find all lasting damage. A release driver with one input and one stream maps 42.7 MB of code and constants, has 9.9 MB resident, and touched pages of 2.4 MB in 4 s. It acts about 100 times a second on 2.4% of a core. So even those pages mean hashing 240 MB a second in each driver, on each lamp's path. |
| A linker section with only the shared routines, as a controller has | This is the one left to try. It needs the test that follows every call in the disassembly. A driver uses the standard library and allocates, so that set is far larger than a controller's, and a user's Rust driver is not linked by our script. |
| Hash in rotation | The medium does that, and the damage can act for up to 4 s first. |

No software removes all of it. After the last check, one copy of the code hands one copy of the line to the kernel. Only a checksum that the lamp's own program verifies would cover that.

## Test

`a_bad_bit_in_the_table_of_digits_that_both_channels_share_prints_no_wrong_number` in `crates/lockstep/tests/field/bad_bits.rs`. The test after it shows what is open, and is expected to fail.
