# New: a new lock that its first tick would set began free

Found by model-run outside testing, in four forms. 0.4.0 has it.

- **How it showed.** A `change` added `locked = Latch(true -> fault, release)`. From tick 0 that is locked. From K it was free, a proceed was saved, and `verify` passed.
- **Cause.** A `->` with no new state *under* it takes its right side, so that an old stream sees no second first tick. But it may be what sets new state *after* it.
- **Fix.** `missed_starts` asks about new state that reads such an arrow within a tick. Either side would be a guess, since old state may read the same arrow.
- **What failed.** Counting every arrow with a constant other than zero on its left refused a new section of the generated railway, whose `SILENT -> pre telegram` has a true field. The arrow of a plain delay or of an
  edge detector is left alone, as the manual says that such a `pre` is worked out.
- **Cost.** Such an edit takes a row.

Tests: the first two of `carry/tests/carry/starts.rs`.

With this, the two fixes beside it in `starts.rs`, and M4's `rewrites.rs`, refusals of 3,000 seeds of each kind of random edit rose by 0.2 points at most. Edits that only rename or reorder gained none.

## Outside testing of the fix

Any row for a lock that is written `pre (q and not r)` counted as consent, and it began free. None does now, but a value.

Still open: a lock that only the first tick of a delay would set, or a negated edge detector. That is the exemption above, and nothing in the text tells it from a new section's.
`a_new_lock_that_the_first_tick_of_a_delay_would_set_is_asked_about` is expected to fail.
