# Running what Kind 2 v4 has proved

## The problem

Kind 2 v4 removed `a[i] = e`, `condact`, `activate`, `merge` and the old `restart`, and release 0.6.0 refused their replacements.
It accepted 410 of the 1,233 examples and regression tests at the tag `v4.0.0`, and 308 of its refusals were bare syntax errors.

No Kind 2 binary was at hand. Every rule here comes from the manual and the source at that tag, and the regression tests are the only oracle.

## State in a lazy branch, and under `restart`

| Option | For | Against |
|---|---|---|
| A clock on `Form::Pre` and `Form::First` | No new nodes. | The reference, the flattener, the carry's proof and the prover's file would each learn a second kind of clock. |
| Write `pre (if taken then e else itself)` in place | Only the checker changes. | The carry sees a `pre` of an expression, so `keep`, `afresh` and `compute` lose the variable and the `->` that they go by. |
| Rewrite the syntax tree into new nodes, as Kind 2 does | It is the prover's own way. | It needs types before the checker has them, and a copy for each element of a `foreach`. |
| **Build the branch in place, then move its typed expressions into a new node, and call that with a clock or a restart** | Nothing after the checker changes. Indices, patterns and generics are already resolved. | Such a branch counts towards the 200 nested calls. |

Only the last was built. Three details mattered:

- The new node takes only the parts of an array that it reads. With whole arrays, a `foreach` of n branches would pass n² leaves.
- The arms of `cond` and `match` get flat clocks (no earlier arm, and this guard), so a long chain is not a deep nest of calls.
- At first every branch got a node, even `when c then Latch(..)`. Rewriting `merge` as `when` then moved `x/q` to `x/then/q`. The proof does not equate
  `c = true` with `c`, so the draft suggested `afresh` for a set latch. Now a branch that is one call puts the clock on that call, and the path stays.

## Datatypes

A datatype is a record of an enum and one record for each constructor. The first idea was to keep the idle fields zero and compare leaf by leaf.
But an input or a migration row can put anything there, and Kind 2 promises that equal values have equal fields. So `=` and `e.f` mask the idle fields where they read them.

A field of the wrong constructor is zero, and not undefined. A proof covers any value there, and a new cause of undefined values would have changed the runtime.

## Stored models

Release 0.6.0 replaced an equation that it could not run, and that no output needed, by a stand-in with no state. Reading that equation now would add memories
to a stored model. So its rules are kept as `Rules::V06`, under which each new construct fails as before. `last`, `end`, `foreach` and `otherwise` are
keywords only where no name could stand.

## The reading

A text with `fby`, `foreach`, `last`, `match`, `datatype` or the new `restart` parses only in v4, so it needs no option. A wrong guess was that `when` and `cond` blocks
say the same. Version 3 has them, though with no state inside.

Reading the source found two misreadings in v4, which are refused:

- `simplify_tree` merges two branches that are spelt alike. So `when c then x = count(); else x = count(); end` has one counter there, and two by the manual.
- `combine_args_with_const` still counts a list as one argument.

The other rules for v2 and v3 are off for v4. It has regression tests for updates in comprehensions, `pre` in an index, `^` of an `i`, and calls that give arrays, and it compares
the conditions of blocks. **The rules on constant tables and on the first value of a `pre` with subranges were not traced through v4's source.** A search with the binary, as in
[provers-with-inputs](provers-with-inputs.md), is still to be done.

## Results

`cargo test -p reference --test kind2_release -- --nocapture` prints each model's outcome. Each accepted model runs 600 random ticks, and a tick that breaks an assumption is taken back.

| Step | Accepted | Bare syntax errors | Proved models that break a property |
|---|---|---|---|
| Release 0.6.0 | 410 | 308 | not counted in this way |
| The new constructs, generics and datatypes | 762 | 26 | 22 |
| `rec` functions known as callees, and refinements as assumptions | 773 | 0 | 2 |
| Inputs that no output needs may have any type | 827 | 0 | 2 |

Without `--verified-with`, 816 are accepted. Of the 827, 530 are in `success`. Of those, 374 ran with every property evaluated, and 15 ran no tick,
because an assumption could not be evaluated or never held. Random inputs break a property in 85 of the 294 accepted models of `falsifiable`, so the test does see breaches.

Twenty of the 22 were refinement types on inputs, which nothing evaluated. Leaving those models out of the test would have hidden the same gap from users, so these are now assumptions.
The two that remain say that `x * 2.1 / 2.1 = x`, which 64-bit reals do not keep. Release 0.6.0 accepts them too, and mending that needs rationals in the runtime.

## The cost to `check`

These are release builds, on `generate country --controllers 5000`. Instructions were counted by cachegrind.

| | Release 0.6.0 | At first (`2fb4937d`) | With fewer lookups of text (`f59f6ad2`) |
|---|---|---|---|
| `check`, median of 7 alternate runs on a busy machine | 2.62 s (2.04 to 2.83) | 2.76 s (2.32 to 3.01) | not measured |
| `check`, instructions | 9.14 G | 9.74 G | not measured |
| `lustre::load` alone, instructions | 5.20 G | not measured | 5.38 G |

The times could not tell the two apart, but the count showed 0.3 G in `Sources::text`, mostly from a test of every token for the word `rec`.
That left loading 0.19 G over the release, which is 2% of `check`.

Version 0.7.0 then skipped two passes over all tokens, `free_declared_keywords` and `callees`, in a model with no soft keyword and no property, and copies tokens in slices.
On another seed, `check` now takes 9.678 G instructions, where it took 9.851 G before and the release takes 9.674 G. The three savings were not counted apart.
