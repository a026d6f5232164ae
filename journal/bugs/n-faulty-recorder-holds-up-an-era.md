# New: a faulty recorder can keep an era from opening

Found by model-run outside testing, in the simulator. It is open, and has rank 2.

- **How it shows.** An era has to open, and one recorder keeps reporting a wrong length, digest or attempt, or opens the era itself and gets a base wrong. The linked zones stall for as long as it does so.
- **Cause.** An audit takes the best log on one recorder's word, and every recorder takes the audit's result on the opener's word.
- **What narrows it.** A flipped bit does not last: a recorder checks its memory and its code, and reads each message back before it sends it. So it takes a processor that repeats one error and passes those checks. A disk that the audit has covered is not set aside.
- **What was not tried.** Two recorders that are sure of their disks could leave out the third after some failed openings. But an audit that fails because the third has another branch of a log looks the same from outside, and must go on failing.
  Each recorder would have to repeat the audit itself.
- **Tests.** `an_era_opens_beside_a_recorder_that_reports_a_longer_log_than_it_has` and `an_era_opens_beside_an_opener_that_always_gets_a_base_wrong` are expected to fail.

## Two histories that look alike

A and B have settled 100 entries. C reports 110 of the same epoch, and does not hand the last ten over.

1. C computes wrongly, and those ten never were.
2. C is sound, and its link loses long replies. It has committed those ten with A, and A's disk has been put back to before them.

After a power cut, neither A nor B is sure of its disk, and both hear the same in the two cases. To leave C out is right in the first, and makes ten saved ticks anew in the second, after one old disk. So the wait stays for every start that follows a power cut.

That does not show that two recorders which are sure of their disks must wait, nor that one wrong opener must be followed. No fix for those has been tried. `status` now says to stop one recorder's host at a time if an era does not open.
