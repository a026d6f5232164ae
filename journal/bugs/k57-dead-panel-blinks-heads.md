# K57: A repeater panel that was off kept sound heads blinking

Found by model-run outside testing. With split leads, the heads fell 28 times in 10 s.

## Cause

A device that could not vouch withdrew the word for its streams on all devices.

## Fix

It now goes on vouching, and doubts its own units. Two devices at one IP address whose rows for each controller are the very same still share a mark. [The decision](../modbus-vouching.md) has the options.

## Test

`a_repeater_that_is_off_blinks_no_lamp_of_a_sound_device` in `crates/lockstep/tests/field/modbus`.
