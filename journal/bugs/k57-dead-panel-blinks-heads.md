# K57: A repeater panel that was off kept sound heads blinking

Found by model-run outside testing. With split leads, the heads fell 28 times in 10 s.

## Cause

A device that could not vouch withdrew the word for its streams on all devices.

## Fix

It now goes on vouching, and doubts its own units. Two devices at one IP address whose rows for each controller are the very same still share a mark. [The decision](../modbus-vouching.md) has the options.

The first marks were hashes, and model-run outside testing showed that eight dead units set nearly all 14 bits: sound heads fell 25 times in 8 s. Both hosts now number a controller's units alike, which is exact for 13 units, and for one dead unit among 91.
With more than 13 units of one controller and several of them dead, a sound unit can still seem doubted, and a status has no room for more bits. So a shared unit is refused unless one of its controllers has at most 13.
All gateways of a host count together, since they share those bits. We also weighed showing the doubts in pages, which would make a unit's heartbeat several times slower.

## Tests

`a_repeater_that_is_off_blinks_no_lamp_of_a_sound_device` and `twelve_dead_units_blink_no_lamp_of_a_sound_device` in `crates/lockstep/tests/field/modbus`. Those in `crates/core/protocol/src/field/pulse.rs` try every set of 13 units.
The refusal is `a_shared_unit_is_refused_if_each_of_its_controllers_has_outputs_on_over_thirteen_units`.
