# New: `change` freed or swapped locks whose routes moved in an array

Found by model-run outside testing. 0.4.0 has it too.

- **How it showed.** `x = [a, c, b]; y[i] = Latch(x[i], false)` became `x = [a, b]; y[i] = Latch(x[i], release)`. Route b's lock fell at K, as it had c's state. Either edit alone was carried rightly.
- **Cause.** Elements pair by their index, and their arguments by the name `x[1]`. Only equal behaviour could object, and any second edit changes that.
- **Fix.** `moves.rs` compares what each remembered value is computed from, whatever the names, and asks if some of that has moved to or from other state. It also asks about an
  element that behaves otherwise and is shown under another name.
- **A wrong first version** left out new state that no stream reads. Its old state then looked dropped, which tripled the refusals of single edits. And an unread element could keep the
  lock that its neighbour should have had.
- **The second version** looked only within a tick, and as far back as it could. The random test then found locks that were swapped in silence beside an edited `pre` on the way, or where
  each lock reads all routes. So sources are compared at four depths. A search that was merely cut off at its limit saw moves at that edge, and refused plain edits of the
  generated railways. Such a search now counts for nothing, nor does a constant unless something is tested for it: a limit of 15 had passed for section 15.
- **Outside testing of the fix** found that a common condition outvoted the one input that names a route. A pair that has both lost and gained a source now cannot outvote new or dropped state.
- **What it cannot know.** `[a, c]` to `[a, d]`, with no other name changed, is a change of one argument. The element keeps its state, as the manual says.
- **Cost.** Three in four random moves of routes are refused, and the rest are carried rightly. [The other shares](../figures-of-0.4.md#carrying-state) hardly moved.
  The example `cost`, which compares large railways, took 32 s of CPU where it took 19, in one run each of a development build on a loaded machine.

Tests: `locks_whose_routes_move_in_an_array_are_asked_about_whatever_else_has_changed` in `crates/plan/carry/tests/carry/moves.rs`, and `random/routes.rs` beside it.
