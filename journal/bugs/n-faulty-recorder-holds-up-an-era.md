# New: a faulty recorder can keep an era from opening

Found by model-run outside testing, in the simulator. It is open, and has rank 2.

- **How it shows.** An era has to open, and one recorder keeps reporting a wrong length, digest or attempt, or opens the era itself and gets a base wrong. The linked zones stall for as long as it does so.
- **Cause.** An audit takes the best log on one recorder's word, and every recorder takes the audit's result on the opener's word.
- **What narrows it.** A flipped bit does not last: a recorder checks its memory and its code, and reads each message back before it sends it. So it takes a processor that repeats one error and passes those checks. A disk that the audit has covered is not set aside.
- **What was not tried.** Two recorders that are sure of their disks could leave out the third after some failed openings. But an audit that fails because the third has another branch of a log looks the same from outside, and must go on failing.
  Each recorder would have to repeat the audit itself.
- **Tests.** `an_era_opens_beside_a_recorder_that_reports_a_longer_log_than_it_has` and `an_era_opens_beside_an_opener_that_always_gets_a_base_wrong` are expected to fail.
