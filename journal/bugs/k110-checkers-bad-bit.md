# K110: a bad bit in the checker became a saved value at the next change

Found by model-run outside testing.

## How it showed

One bit flipped in an axle count in the checker's memory, while no output showed that count. The checker stored it, `replay` printed it, and after a `change` the controllers saved Green for an occupied section.

## Cause

A checkpoint was stored on one machine's word. `change` and its cross-check both began from it, so their agreement said nothing about it.

## Fix

A second host works out each checkpoint and each base, and its digest is stored with the state. Readers pass over a checkpoint without one. [The design](../endorsed-checkpoints.md) has the options, the costs and what is still trusted.

## Test

Both tests in `crates/lockstep/tests/service/seconder.rs`. The first flips the bit in every copy of the count in the checker's process, so it cannot miss.
