# New: after `replace`, the client bundle refused the old machine that ran on

Found by model-run outside testing during the fixes.

- **How it showed.** `replace` said that the old machine runs on. Until the new one started, `set`, `switch` and `stop` failed for that host through `bundles/client`, and `status`
  raised a false alarm.
- **Cause.** `bundles::replace` wrote the successor into the client's directory before it was known whether the old key is revoked.
- **Fix.** It is written on revocation, and is otherwise a hint. The client learns of it from the hosts, like any copy. The next `replace` reads the machines that have yet to start from their
  bundles, so those still know each other.
- **Test.** `a_machine_that_runs_on_after_its_replacement_is_written_can_be_stopped` in `crates/lockstep/tests/service/stopping.rs`.
