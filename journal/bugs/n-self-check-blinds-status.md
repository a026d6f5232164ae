# A recorder's check of its memory made `status` report a false stall

It came with the recorders' self-checks, and no release had it.

- **How it showed.** With 801 streams on one controller, 37 of 79 looks at `status` said that the zone had no quorum, while ticks were saved at 50 Hz. The release said so in none of 202.
- **Cause.** The check decoded a whole log while it held the lock that clients need. Its pause counted from its start, so a check that took 100 ms was followed by the next at once.
- **Fix.** The check decodes copies, and then pauses for twenty times as long as it took, up to 3 s.
- **Test.** `a_slow_check_is_not_followed_by_another_at_once` covers the pause. Only the outside script `export_times_blinds_recorders` covers the lock.
- **Later.** `status` also called a recorder that does not answer "starting", which is [K36](k36-status-names-a-wrong-cause.md).
