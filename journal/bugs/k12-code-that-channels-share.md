# K12: a bad bit in code that a driver's channels share gives a wrong value (narrowed, and open)

Found by model-run outside testing.

## How it showed

Of 540 drivers with flips in their code, [one printed a wrong value](../two-channels-in-drivers.md). One flip in the libraries' tables of digits does it every time.

## Cause

Both channels call one copy of the libraries for numbers, JSON and memory.

## Fix

In `lockstep field`, channel B holds each result of those libraries against its text, with other code.

| What both channels get from a library | Channel B's check |
|---|---|
| a number that is printed, or an integer that is read | converts it back by the opposite routine |
| a real that is read | reads it again in software, with `rustc_apfloat`, if it has at most 800 bytes |
| the names and values of a line, and the text of a string | walks the line, and finds just those between its punctuation |

Every driver, the gateway too, also hashes the C library's routines for memory before a scan or a value leaves. They have about 6 kB.

A check by other code also finds damage from before the driver's start, which a hash would take for sound. That matters, since a driver that is started again maps the same bad page.

We flipped four bits at a time in the JSON and real parsers that a running driver's scans reach, gave it two lines, and mended them.

| | Flips | Drivers that ended | Different wrong readings that were latched |
|---|---|---|---|
| Before, a release build | 9,008 | 737 | 2: `4711` as 47, and `26` as 6 |
| After, a test build | 7,496 | 1,039 | 0 |

Nearly all of those drivers crashed, and three of each said that their channels differ. So the trial shows the kind of fault, and is too small to give a rate.

## What is left

Both channels still run one copy of hash tables, of the splitting of lines, of the conversion of enums and of the gateway's frames. By the disassembly, about 900 functions can be reached from both, most of which decide no value. These were weighed for them, and none was built:

| Option | Verdict |
|---|---|
| Hash the program after both channels have run, and before anything leaves | It would find all lasting damage. A release driver with one input and one stream maps 42.7 MB of code and constants, has 9.9 MB resident, and touched pages of 2.4 MB in 4 s. It acts about 100 times a second on 2.4% of a core. So even those pages mean hashing 240 MB a second in each driver, on each lamp's path. |
| A linker section with only the shared routines, as a controller has | It needs the test that follows every call in the disassembly. A driver uses the standard library and allocates, so that set is far larger than a controller's, and a user's Rust driver is not linked by our script. |
| Hash in rotation | The medium does that, and the damage can act for up to 4 s first. |

No software removes all of it. After the last check, one copy of the code hands one copy of the line to the kernel. Only a checksum that the lamp's own program verifies would cover that.

## Tests

In `crates/lockstep/tests/field/bad_bits.rs`: `a_bad_bit_in_the_table_of_digits_that_both_channels_share_prints_no_wrong_number`, `a_bad_bit_in_the_powers_of_ten_that_both_channels_share_latches_no_wrong_real`
and `a_bad_bit_in_the_c_librarys_routines_for_memory_is_found`. Those in `lines/readback.rs` show that no sound line is refused. `nor_do_a_drivers_channels_share_any` lists what is open, and is expected to fail.
