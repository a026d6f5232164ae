# M4: one unexplained mismatch with Kind 2, and a recoding that `change` can miss

Both were known (K19 and K20). Both are open.

## The mismatch

In [the search with inputs](../provers-with-inputs.md), Kind 2 v3 had no trace at the sixth tick of one program that takes a fourth power at each tick. The program was
not kept, nor were the changed provers, so it cannot be run again. Our value had overflowed some ticks earlier. An undefined value stops the stream that needs it, so
lockstep gave no value there that could be wrong. The likeliest cause is that the solver gave up on a polynomial of degree 4,096, but that is a guess.

## The recoding

`Locked = 1` to `Locked = 2` and `Limit = 10` to `Limit = 15` are the same edit in form. The first makes the old state wrong, and the second must keep it. `change` tells them
apart by running both models: if they give the same streams, carried state must not alter those. When the same change also alters the stream, there is nothing to compare
with, and the old number is carried.

We looked again for a rule that needs no trial.

- Asking about every variable under a `pre` whose definition has changed is sound. It refuses each edit of a timer's limit, which 0.4.0's manual promises needs no help, and
  users would learn to answer `*,*`.
- Asking only if the present value is a constant that the old text has and the new one lacks catches the example. It misses two codes that change places, and a new unit.
- Asking if the new model cannot reach the carried value is the provers' job, and is undecidable with integers.

What a number means is not in either text, so no rule is both sound and usable. `change` lists each variable that is defined otherwise, and the manual says to make a recoding
a change of its own.

Test, expected to fail: `known_issue_a_code_that_is_renumbered_beside_another_edit_of_its_stream_is_refused`, in `crates/plan/carry/tests/carry/refusals.rs`.
