# A backup that meets the switch of a `change` can fail

Found by model-run outside testing. It is open, but for its exit code.

- **How it showed.** 11 of 1,320 backups that ran through changes failed, most with "no host has given its events", and exited 2. None of 885 failed with no change. A second try works, and no backup was wrong.
- **Cause.** All hosts stop listening for a moment between two plans, and the backup asks each only once. The error was a `Refused`, which stands for bad input, so a job that tries again only on exit 1 would take no backup. 0.5.0 went on without the events.
- **Fix.** It is an error of its own, and exits 1. The test in `outages.rs` that meets this refusal now demands that.
- We have not tried to ride the moment out, and that has no test.
