# New: `switch` does not see that a standby is cut off, and hands over the others

Found by model-run outside testing during the fixes. It is open.

It exits 1, but has moved the other controllers. `unfit_successors` in `commands/switch.rs` knows a cut only by a missed epoch, and an idle standby hears nothing anyway. No fix was tried.

Test, expected to fail: `a_switch_hands_nothing_over_if_one_standby_is_cut_off`, in `crates/lockstep/tests/service/known_issues.rs`.
