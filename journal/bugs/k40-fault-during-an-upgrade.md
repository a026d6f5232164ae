# K40: a fault during an upgrade's restart stalled the zone until it was over

Found by model-run testing before 0.5.0.

- **How it showed.** One of three hosts was frozen just as another restarted, and no stream moved for the 60 s of the trial.
- **Cause.** The recorder's footprint ended with the supervisor's ports, so the new recorder waited for both peers.
- **Fix.** The old process [hands the footprints over](../upgrade-bequest.md). The promise has its earlier wording again.
- **Test.** `a_host_that_falls_silent_while_another_restarts_stalls_no_stream_for_a_second`, which was expected to fail.
