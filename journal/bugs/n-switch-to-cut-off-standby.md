# New: `switch` does not see that a standby is cut off, and hands over the others

Found by model-run outside testing during the fixes.

It exited 1, but had moved the other controllers. `unfit_successors` in `commands/switch.rs` knew a cut only by a missed epoch, and an idle standby hears nothing anyway. It now also takes
the survey of `status`, which knows cut nodes and silent links. That costs up to a second while some host is silent.

Test: `switch_hands_nothing_over_if_one_standby_is_cut_off`, in `crates/lockstep/tests/standby.rs`.
