# M1: arithmetic on constants lost its exactness through an update or a `pre`

Found by model-run outside testing of 0.4.0. `int(table[1] / 0.02)` gave 28 for 0.58 once the table had passed through `old[at := seconds]`, and so did
`int((pre delay) / 0.02)`. `pre int(delay / 0.02)` gave 28 at tick 0 and 29 after. The reference shares the front end, so `verify` passed.

## Cause

The pass that follows constants through variables and calls had no case for an update or a `pre`. Its evaluator for first values worked on rounded
bits, and never asked for the exact value.

## Fix

Both forms are folded, and a first value is the exact constant wherever there is one. A `pre` counts as constant only if its type has that value, as
its first value would otherwise be another.

We first meant to fold a `pre` only if its first value, worked out by the other evaluator, was the same. The two evaluators mark what they are working
on in order to cut cycles, so calling each from the other would have made results depend on the order of the equations. Letting the first value ask
for the constant, and never the reverse, makes them agree by construction.

That fix caused a new bug, which an outside check found. After a `change` from 1.0 to 0.58, `pre delay` is 1.0 at tick K, but the folded operation gave 29 there and
not 50. Dropping the memory would have lost a variable's past, and refusing would have refused a filter that is given a constant. So an operation that
depends on a `pre` is exact only while its operands have their constants' bits: it becomes an `if`.

`0.58 -> 0.58` still counts as varying, and the manual now says so.

Fixing this in place would have repeated [H10](h10-upgrade-changes-meaning.md) for every run of 0.4.0, so those keep the old rules.

Tests: `the_past_of_a_constant_is_its_old_value_after_a_change` in `crates/lockstep/tests/meanings.rs`; `constant_reals_are_exact_however_they_reach_an_operation`, and `first_values.rs`, in `crates/model/reference/tests/provers`.
