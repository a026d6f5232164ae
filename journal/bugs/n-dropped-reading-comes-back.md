# An input that a change brought back got its reading from before it was dropped

Found by model-run outside testing during the fixes.

## How it showed

`change --no-field` took a track from its driver, and a later `change --field` put it back. The driver's last reading, "clear", was latched as fresh although no scan had named it
since. A new driver that read it occupied was refused.

## Cause and fix

The driver kept the reading of an input that no port carried, and claimed the input again when one did. It now forgets the reading, and gives up its lock when the input is dropped.
The second half was needed only because [locks now outlast a start](w2-owner-loses-input.md). It costs nothing.

## Test

`an_input_that_a_change_brings_back_is_nobodys` in `crates/lockstep/tests/field/owners.rs`.
