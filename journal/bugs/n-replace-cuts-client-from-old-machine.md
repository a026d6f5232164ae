# New: after `replace`, the client bundle refuses the old machine that runs on

Found by model-run outside testing during the fixes. **Still open.**

- **How it shows.** `replace` says that the old machine runs on. Until the new one starts, `set`, `switch` and `stop` fail for that host through `bundles/client`, and `status`
  raises a false alarm. No value is wrong, and a copy of the client bundle from before works.
- **Cause.** `bundles::replace` writes the successor into the client's directory before it is known whether the old key is revoked.
- **Considered, and not built.** Writing it only on revocation, and leaving a hint otherwise. But the next `replace` takes its directory from the client's, so two machines that replace
  live ones would no longer know each other. That needs the pending successors kept apart, and there was no time to test it.
- **Test.** `a_machine_that_runs_on_after_its_replacement_is_written_can_be_stopped` in `lockstep/tests/service/stopping.rs`, which is expected to fail.
