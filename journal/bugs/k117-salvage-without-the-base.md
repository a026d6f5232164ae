# K117: a salvage failed without the base of `--keep`

Found by model-run outside testing.

## How it showed

With every copy of the base damaged, `backup --salvage` failed, although a later checkpoint was sound.

## Cause

The search for lost volumes walked the chains, and the base is no link of a chain.

## Fix

A lost base moves the floor to a later checkpoint, as any lost volume does.

## Test

`a_salvage_begins_at_a_later_checkpoint_if_the_base_is_lost` in `crates/lockstep/tests/cluster/salvage.rs`.
