# K114: after a salvage, a pulsed button stayed pressed

Found by model-run outside testing.

## How it showed

A salvage cut between a pulse and its end. The restored input was true for good, although nobody had set it.

## Cause

The log keeps a pulse and its end in one entry, and a restore relies on that. The salvage cut by tick.

## Fix

An input whose last tick would be a command's keeps the next tick too, unless that is another command's. Moving the whole cut back was rejected, since it loses a confirmed command, and may land on another input's pulse.

The floor of `--keep` can part the two as well. If the input's zone is then lost, only the base says what the input holds. So a base now has the value to which a pulse returns. A base of 0.5.0 does not.

## Test

`a_salvage_leaves_no_backlog_of_old_readings_and_parts_no_pulse_from_its_end` in `crates/lockstep/tests/cluster/histories.rs`, and `a_base_just_after_a_pulse_does_not_hold_that_pulse` in `salvage.rs` beside it.
