# New: `status` did not say that a host spoke another protocol

The outside script for N15 upgrades one host of three, and looks for the word "version" in `status`. It passed, but only because `status` had gained a line that lists each host's version.
A copy that looks for "earlier protocol" failed.

- **Cause.** The text gave a host's error only where that host's silence was a fault's whole cause. Here the cause was a zone with no quorum, which names its silent hosts without their errors. Only `--json` had them.
- **Fix.** The text lists every silent host with its reason, whatever the faults are.
- **Test.** `the_text_gives_the_reason_for_every_silent_host`.
