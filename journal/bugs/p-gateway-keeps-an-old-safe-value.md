# A running gateway kept an old safe value in silence

Model-run outside testing gave the lead, by reading. A change gave a lamp a safe value that its register cannot hold. A fresh gateway refuses that map, but the running one went on writing the old safe value in a stall.

## Cause

A host checked only a running gateway's deadlines against a new plan.

## Fix

The gateway's entry has each lamp's coding, and such a change is refused. After a resume, which nothing can refuse, the gateway reports that its map no longer fits.

## Test

`a_gateway_and_a_field_program_that_have_lived_through_anything_show_what_fresh_ones_do` in `crates/lockstep/tests/field/modbus`. It compares old and fresh drivers after seeded changes, refusals, resumes and wipes, both live and in a stall.
It has no standbys and no linker.
