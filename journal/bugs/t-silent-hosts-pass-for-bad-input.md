# `backup` exited 2 when no host gave its events

Found by model-run outside testing, in one of about 170 backups, which met the switch of a `change`. 0.5.0 did not refuse such a backup.

- **Cause.** The error was a `Refused`, which stands for bad input. A job that tries again only on exit 1 would take no backup.
- **Fix.** It is an error of its own, and exits 1. That costs nothing.
- **Test.** The test in `outages.rs` that meets this refusal now demands that it is no bad input.
