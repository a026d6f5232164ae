# Comparing with the provers until nothing is found

## Problem

[The first search](provers-readings.md) ran 1,500 programs without inputs, and its last round still found misreadings. The reference and
the cluster share one front end, so nothing else can find them.

## Method

The question is whether lockstep's trace is *one of* the prover's, since that is what makes a proof apply. Kind 2 v2.3.0 and v3.0.0
were changed only in their interpreters, to assert our inputs and outputs on their own transition systems. JKind 4.6.1's own translation,
with its default inlining, gave a transition relation to unroll. Z3 4.15 answered for six ticks. It has the machine integers that
v3 needs. A comparison takes about 0.1 s of a core, and a mismatch was shrunk automatically to a few lines.

The generator turns on a random part of 38 features for each program, and up to 24 profiles force some on. About 55% of the programs are compared. The
rest are refused by us or by the prover, and Kind 2 crashes on many that are valid.

| Round | Programs | New kinds |
|---|---|---|
| Reading the provers' source, and about 250 programs aimed at it | | merged `if` blocks; an index that captures a name in a block, or in an operand that Kind 2 shares; `f(i)[0]`; v2's leaking constants; calls in a nested `condact`; ascriptions; carriage returns |
| 1 | 27,000 | first values through constants, copies and subranges; lost updates; constants that are read from tables |
| 2 | 30,000 | defaults in a nested `condact`; indexed `e^n`; a list before a `const` argument |
| 3 | 26,000 | too few calls for a long row; `e^n` in element-wise records; updates of tuples, and under `^` |
| 4 | 33,000 | `e^n` in a row; arithmetic that keeps a subrange; a constructor named `i` |
| 5 | 68,000 | `.%` stops v2's folder; a second index under `^`; `when` in a clock |
| 6 | 44,000 | updates in element-wise equations, and from there in comparisons |
| 7 | 46,000 | equations with several targets in a block; an update over an update |
| 8 | 48,000 | a table in an update's index |
| 9 | 48,000 | **none**, in 9,801 comparisons with v2, 11,184 with v3 and 5,627 with JKind |
| Mutations of the corpus | 10,000 | none, in 8,478 comparisons |
| The provers' own 1,366 test files, with up to four nodes of each as the main one | | none, in 1,257 comparisons |

One mismatch was never explained: v3 had no trace at the sixth tick of a program that takes a fourth power at each, long after our
value had overflowed. Each new test in `reference/tests/provers/` was also put to the provers that can parse it.

A clean round bounds what *this generator* reaches, at about one in 9,000 comparisons. It says nothing of other options, such as Kind 2's
`--lus_push_pre`, or of a property that is itself misread.

## Choices

**Refuse by the shape of the text, and err towards refusing.** Copying Kind 2's normaliser would be exact, and would run models that
nobody meant. Of 1,962 generated programs that a prover accepted and that we could compare or refused, 116 were refused although that
prover was named. For 73 of those, six ticks showed no difference, often because the misread part never reached an output. Of the provers'
own files, two are refused for a misreading, and both were written to show a bug of that kind.

**The array types rule a prover out.** The rule on updates refused the corpus's Towers of Hanoi, a JKind file, for a bug of Kind 2, which
cannot parse `int[3]`. This applies only to misreadings. Where the provers have two *readings* the option is still needed, as it was.

**One pass for constants and first values.** JKind replaces a variable that is a constant or a name before it moves `pre` down, so it
proves that `pre v` is 7 at tick 0 after `v = 7`, across calls too. The checker sees one node at a time and cannot know that. So
its own evaluator for first values is gone, and the pass for exact reals now answers both questions, leaf by leaf and on demand. It looks
only at a `pre` with no `->`, so most models get no copies of nodes. Refusing such a `pre` was the other way, and would have refused the
common `if init then 0 else pre x`.

**Frame blocks run.** They were the one construct with a single behaviour that the corpus uses and we refused. They reuse the
branches of `if` blocks. The versions disagree: v2 starts from the initialisation, and v3 only where the body is silent.

**No reading for old releases.** `Version02` was a fourth meaning for every text, and these findings would have needed a fifth. An upgrade
instead accepts any text and prover that give every saved value.

The front end did not get smaller: 6,307 lines became about 7,100. Nearly all of the growth is frame blocks and the refusals, which
now lie apart from the checker, by subject, in `check/disputes/`.

## Wrong guesses

- That volume would do. The first 4,500 programs found no mismatch with Kind 2 at all, while five minutes with its source for `if` blocks
  found the worst one: `if a then if b then y = 1; else y = 0; fi elsif c then y = 1; else y = 0; fi` loses `c`. The generator
  needed few types, repeated subexpressions, names from a small pool and deep chains of calls before it found such things itself.
- That machine integers were the gap. They gave no mismatch, and nor did precedence or contracts. Most kinds concern arrays.
- That Kind 2 bounds every unguarded `pre` by its inferred type. It does so only for arrays, so the first rule refused scalars for nothing.
