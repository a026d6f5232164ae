# New: once a wrong value is in a controller's state, `backup` and `change` fail for good

Found by model-run outside testing during the fixes. It is open.

The manual names both as what to do about the alarm `wrong_value`. Both replay from the last checkpoint and end at the first value that differs (`Resumption::check`, and `read` in
`service/src/change`), and with wrong state there always is one. It takes a machine that computes wrongly, which is not a covered fault. No fix was tried.

Test, expected to fail: `a_run_with_a_wrong_value_can_be_backed_up`, in `crates/lockstep/tests/service/known_issues.rs`.
