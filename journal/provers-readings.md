# Reading a model as its prover did

## Problem

Five small models showed that 0.2 could run a verified file with other values than its proof speaks of. The worst was
`int(0.58 / 0.02)`: 28 in floating point, 29 to every prover, so a timer fired a tick early. The corpus had not shown it,
because it holds only what the provers' own examples happen to use. And the reference and the cluster share one front end,
so comparing them cannot find a misreading.

## How the rest was found

Kind 2 v2.3.0 and v3.0.0 were built from source and run as interpreters, which use the same front end and transition system
as their proofs. (Their message library was replaced by an empty one, which the interpreter does not use, and v3 needed four
list functions that OCaml 4.13 lacks.) JKind was run on a property that fails at tick 6, so its counterexample is a trace. Models had no inputs. An unguarded
`pre` gives a prover many traces, so on a mismatch lockstep's trace was asserted and the prover asked whether it is one of them.

| Method | What it found |
|---|---|
| Reading Kind 2's constant folder and normaliser, and about 340 small programs aimed at what they do | an index that has a constant's name; `e^n` capturing `i`; folding in 63 bits; `pre - -x * y`; `(pre -7) div 2`; JKind's `pre 5` being 5 at tick 0 |
| 400 generated programs, after those were fixed: 10 differed from each Kind 2, none from JKind | an index with `->` is frozen at its first tick; `T[0].f` is the table's last element in v2; `merge` clocks no call in an element-wise equation that passes its index to one; an index with a variable's name in a clocked call |
| 900 generated programs, those 400 among them, after these too | one more: v2 also captures an element's index in `e^n` |
| 600 new ones | two more: a constant `if` that hides a variable from `div` (1 program), and the unclocked calls again, for an index that v2 takes for a constant (3) |

Each round still found something, and [the next search](provers-with-inputs.md) found much more. A guess from the last one proved right when we asked the provers: Kind 2's folder
sees through an array or a tuple, as in `[-7, x][0] div 2`, though not through a record. That is refused too.

In the run of 900, JKind accepted 447 programs, v2 705 and v3 701. With the prover named, lockstep gave one of its traces for
447, 676 and 684, and refused the others but for that one. With none named it refused 7 to 9%. The generator aims at these
constructs; none of the 110 corpus cases that ran before is refused now. Machine integers were compared only on a few programs:
v3 needs a newer Z3 for them than was at hand, and both versions crash on some shifts and on real literals under `int`.

## Choices

**Fractions in the checker, and a pass after it.** Folding exactly in the checker fixes the reported case. It does not fix
`timer(0.58)`, and JKind has no `const` parameters, so that is how its users write a delay. Treating every constant argument as a
`const` parameter would have removed variables that placements and `replay` name. So a pass follows constants through variables
and calls, and copies a node only where run time would round to another value. What varies is still rounded:
`(if c then 0.58 else 0.3) / 0.02` is 28. Fractions stop at 8,192 bits, since each squaring doubles their length.

**Follow a reading, refuse a misreading.** Where a prover's rule can be stated, `--verified-with` follows it. Where it is a
plain bug (every element of a table is its last), or turns on how far its folder gets, naming it still refuses: copying the bug
would run a model that nobody meant. The price is real: a JKind user whose model has `TABLE[i].speed` must now name JKind.

**An unguarded `pre` needs no option.** Kind 2 allows any first value. JKind moves `pre` down to the variables, so it proves
`pre c or pre (not c)`, which zeros break. The operand's value at zero variables is a trace of both.

**The old reading is a fourth reading.** A run of 0.2 must go on equal to its saved values. Its stored plan alone is not enough,
since `verify` reads the text. Its model file simply ends before the new field, and that means `Version02`: a handful of
branches in the front end, with each old value in `reference/tests/provers.rs`. On the 1,485 of 1,500 generated
programs that the 0.2 binary runs, it gave the same trace. It was [removed](provers-with-inputs.md#choices) in `6554035`.

## Wrong guesses

- That the provers differ on any `div` of a negative constant. They differ only where Kind 2 folds it and there is a remainder.
  `(-7) div x` and `(-7) / 2` were refused for nothing, and now run.
- That a local name hiding a global constant would be the trouble. All three refuse that. Only an element's index can hide one.
- That reading the source would be enough. Four kinds, the frozen index among them, came only from generated programs.

## The texts that are refused as misread

These are the rules of `check/disputes` at 0.7.0. The versions are those of Kind 2.

| | Misread by |
|---|---|
| A block whose two sides choose between the same values under different conditions | v2, v3 |
| Two branches of a lazy block that give a variable the same call of a node | v4 |
| A name that is also another node's own constant, unless that node calls this one | v2 |
| An element's index that hides a name, under `pre`, in `[...]`, in a clocked call or in a block | v2, v3 |
| An index with a `->` or an unguarded `pre`, as in `a[0 -> pre i]` | v2, v3 |
| A constant array under a field, a cast, `.%`, `with`, `merge` or a clocked call, or in a block's `a, b = e` | v2; v3 for a node's own constant |
| An update whose index reads an array, or of a composite element; an updated array in a field, under `^`, `=` or `<>`, or in an element-wise equation | v2, v3 |
| `e^n`, where `e` reads an element's index | v2, v3 |
| `e^n`, where `e` reads anything named `i` | v3 |
| `e^n` in a choice that is indexed, as a row of an array, in an element-wise record, or indexed for an array | v2 |
| A call that gives an array, as in `a[i] = f(i)[0]` | v2, v3 |
| `m[i][j] = f(j)`, where `j` has more values than `i`; `(a[i], b[i]) = f(...)` | v2 |
| A list as one argument of a node that has a `const` parameter | Kind 2 |
| `f(x) when c` in the clock of a `condact` | v3 |
| A nested `condact` whose default varies, or whose argument calls a node with state | JKind |
| With subranges, an unguarded `pre` of an array that is put together, or of an expression that reads an element's index | v2, v3 |
| A negative constant `div` that may not be folded, as inside a `condact` | v2, v3 |
| Code after a lone carriage return in a `--` comment | Kind 2 |
