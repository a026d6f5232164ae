# W6: after a handover, both hosts wrote one lamp for ever

Found by model-run outside testing of 0.4.0.

## How it showed

An output had a head on one unit, and a repeater on another that was switched off. After a `switch`, the head changed between Red and Green 200 times a second.

## Cause

A lamp was acknowledged only when all its points were. So the new gateway never reported it, the old one's single safe write stayed due, and the sweep that feeds the
watchdog repeated it on the sound head.

## Fix

Each head remembers that the device has acknowledged its value, and in which epoch. Without the lead, such a head is left alone, also after a new connection, which a
dead unit brings about four times a second. The epoch is there so that a host that leads again cannot report a head that it wrote before the other host did.

## Cost

The sound head still blinks once at such a handover, since the new host cannot vouch for the whole lamp.

## Test

`a_repeater_that_is_off_leaves_the_head_with_one_writer` in `crates/lockstep/tests/field/modbus/handovers.rs`.
