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

## One rule for the kind

That exemption left `Latch(true -> pre fault, release)` free, and so did an old variable on the way, or a `condact` whose clock is an old `first`. `shifts.rs` replaces the rules about forms.

It works out for each leaf, on any inputs, whether it may be true only at tick 0, or false. A `pre` has a *rest*: the value with which its `->` gives the same on both sides. New state that lasts is asked about if
tick 0 could take it from its rest and tick K need not, at once or through carried delays. `Latch(Edge(a), release)` differs only the other way, by a true edge at K.

- **What failed.** With only constants known, the railway's new section would be refused, for `waited >= (if heard.train then 100 else 25)`. So a leaf may have one of two values. Taking any `if` on a shifted
  condition for both directions refused 2.7% of the locks that stay in their places. Following carried counts refused every new sum of an old count, so those are history.
- **Left as it is.** `afresh` agrees that old variables other than a `first` are read as they are. Else no call that reads old state could be restarted.
- **Cost.** With the other fixes of this kind, and M4's for constructors, on 3,000 seeds: one edit of meaning among three others is refused 292 times, where it was 289. All other kinds of random edit are as before.
  Random edits seldom add state that reads old state, which is where the new questions fall.

Tests: `a_new_lock_that_the_first_tick_of_a_delay_would_set_is_asked_about`, which has 66 forms, and the next.

## Outside testing of that rule

It left `Once(first or fault)` free, where `Once` is `q = s -> s or pre q`. The rules about forms had refused that, so it was a regression, though of no release. Other arguments had always been missed.

- **Cause.** The rest came from the left side at tick 0, which here is the *set* value. With a bare `first`, it came from a value that the lock's own `->` hides at K.
- **Fix.** Such a `pre` has no rest, so any difference between the two ticks is asked about. That only adds questions, [some of which no value answers](n-lock-behind-two-arrows-takes-no-value.md).
- **Test.** `so_is_one_whose_own_arrow_begins_with_what_sets_it`, which has 28 forms.
