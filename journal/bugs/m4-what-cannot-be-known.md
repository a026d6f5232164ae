# M4: one unexplained mismatch with Kind 2, and a recoding that `change` can miss

Both were known (K19 and K20). The first is open. The second is closed: [state is now carried only where that is proved](../carry-by-proof.md), and all the nets below are deleted.

## The mismatch

In [the search with inputs](../provers-with-inputs.md), Kind 2 v3 had no trace at the sixth tick of one program that takes a fourth power at each tick. The program was
not kept, nor were the changed provers, so it cannot be run again. Our value had overflowed some ticks earlier. An undefined value stops the stream that needs it, so
lockstep gave no value there that could be wrong. The likeliest cause is that the solver gave up on a polynomial of degree 4,096, but that is a guess.

## The recoding

`Locked = 1` to `Locked = 2` and `Limit = 10` to `Limit = 15` are the same edit in form. The first makes the old state wrong, and the second must keep it. `change` tells them
apart by running both models: if they give the same streams, carried state must not alter those. When the same change also alters the stream, there is nothing to compare
with, and the old number is carried.

But the two edits differ in the constants around the number. A new limit changes what it is compared with, and a new setting what is stored in it. A new code changes both.
`codes.rs` now asks about a number that takes only constants, if one of those and one that it is compared with have each been replaced. Constants count with their places, so two codes
that change places are caught. It asks about a count whose step has changed with all its other constants but zero, which is a new unit.

What failed:

- Asking about every variable under a `pre` whose definition has changed is sound. It refuses each edit of a timer's limit, which 0.4.0's manual promises needs no help.
- Asking if the present value is a constant that the new text lacks misses two codes that change places, and a new unit.
- Our first rule for units asked if the step and any one limit had changed. That refused a new `SECTION_METRES` in the generated railways, which is both.
- Our first rule for codes missed two that change places where one variable decodes both, as outside testing found. Stored constants that change places are now enough.
- Asking if the new model cannot reach the carried value is the provers' job, and is undecidable with integers.

## Inverted flags, and codes that are computed

We first left these open, since `s = a; x = pre s` to `s = not a; x = not pre s and b` is also two plain edits of logic, after which `pre s` must keep its value. But that is the reason to ask.

`translations.rs` needs no stream to compare. It runs both models on the trial's inputs, and sets what would be carried beside what the new model holds itself.

- A flag is asked about if its values meet their opposites in over three quarters of the samples, as a mean over the old values that were seen. So a lock that random inputs never set is caught by its resting value.
- Another value is asked about if old and new are one to one, and either have only changed places, or meet other operands or tables.

What failed, mostly on paper:

- Counting all of a flag's disagreements refuses a lock that has become harder to set, as the two then differ for long. Taking each old value by itself does not.
- Taking each old number's most frequent partner refuses a longer timer, whose old limit mostly meets the new one.
- One to one is not enough: a new setting is that too, and so are any two checksums that never repeat.
- The first version refused a new `SECTION_METRES` again, in `each_limit_and_length_changes_unaided`. Numbers that accumulate are left to `codes.rs`.
  We took any sum with a memory for that, and outside testing recoded a latched number plus an offset. The memory must now be a sum too.

An edit that only inverts a remembered flag now takes a row, where 0.4.0 carried it unasked. One test of the listing had used that edit, and has another.
Of 20,000 random edits of meaning, 5.4% are now refused, where 1.5% were; among three other edits, 8.8% for 5.6%. Nearly all of the latter rise is this net's. Edits that only rename or reorder gained no refusal.
On one core, comparing 3,200 blocks after a new limit took 3.0, 3.1 and 3.9 s, in turn with 0.4.0's 1.0, 1.0 and 1.0. That includes the other new nets, and is over before the railway is touched.

## A recoding beside an edit of its conditions

Old and new values are then no function of each other, and a measured number in a new unit never repeats. We had thought that only asking about every redefined variable could close that.

Every recoding edits both what gives a value and what reads it, so we first asked whenever both were edited. That refused what 0.4.0's manual promises needs no help, in six tests: one limit that is both stored and compared,
a slower flasher, a call that gains a clock. `rewrites.rs` therefore wants a sign at the reading end too. A flag is read with the other polarity, an enum against other constructors, or a number with other factors against other operands.

If constructors change places while all of them are read, those sets are the same. So `is_read_swapped` looks at what each test picks, raises or is joined with, and asks if that has passed to another constructor.

Never caught: the same, where what each test is joined with is edited too. Nothing in the text then ties an old test to a new one.

Tests, in `crates/plan/carry/tests/carry`: `a_code_that_is_renumbered_beside_another_edit_of_its_stream_is_refused`, and `translations.rs`.

New with this net, some plain edits were asked about. A lock that random inputs never set in one model, and soon set in the other, looks inverted. A new setting looks like a code if what it is compared
with is edited too. The row `*,*` answers these questions, and so also one about a flag that truly is inverted.
