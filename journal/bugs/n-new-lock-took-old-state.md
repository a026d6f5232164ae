# New: `change` gave a new lock a copy of an old one's state

Found by model-run outside testing. 0.4.0 has it too.

- **How it showed.** `proceed = Latch(request, cancel)` became `requested = Latch(request, cancel); proceed = requested and Latch(confirm, cancel)`. `proceed` was true from K, though
  `confirm` never was. A call that was put between two others, or round an old one, did the same. Nothing was asked, and `verify` passed.
- **Causes.** The old call went to the new one at its home, and also to the one with its arguments. That second pair counted as settling those arguments, so the first had no rival.
  And a new call's output was taken for the old variable that it defines, so its `pre q` was worked out from that.
- **Fix.** Calls are compared argument by argument (`rivals.rs`), so a second edit hides no rival, and a second call like the old one is a rival too. A call that takes another's place as an
  equation's whole value is asked about. An output that reads its own past is no old variable, unless that variable read its own too.
- **Cost.** Changing one call's argument while a new call of its node gets the old argument is now a question, unless the state is the same either way.
- **Outside testing of this fix** found `x = Latch(a, rel)` to `p = Latch(a and c, rel or d); x = Latch(b and p, rel)`, where no argument moves whole. A call that now reads a new call of its own
  node is asked about. Locks that are written out, with no call, have no such rule: there it is the form of a new filter before an old lock, which keeps its state.

Tests: the first four of `crates/plan/carry/tests/carry/moves.rs`, and `a_new_lock_round_an_old_one_whose_arguments_all_change_is_asked_about`.
