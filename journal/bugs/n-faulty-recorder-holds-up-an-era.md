# New: a faulty recorder can keep an era from opening

Found by model-run outside testing, in the simulator. It has rank 2. A wrong opener is no longer followed, and a false report is still open.

- **How it shows.** An era has to open, and one recorder keeps reporting a wrong length, digest or attempt, or opens the era itself and gets a base wrong. The linked zones stall for as long as it does so.
- **Cause.** An audit takes the best log on one recorder's word, and every recorder takes the audit's result on the opener's word.
- **What narrows it.** A flipped bit does not last: a recorder checks its memory and its code, and reads each message back before it sends it. So it takes a processor that repeats one error and passes those checks. A disk that the audit has covered is not set aside.
- **What was not tried.** Two recorders that are sure of their disks could leave out the third after some failed openings. But an audit that fails because the third has another branch of a log looks the same from outside, and must go on failing.
  Each recorder would have to repeat the audit itself.
- **Tests.** `an_era_opens_beside_a_recorder_that_reports_a_longer_log_than_it_has` is expected to fail.

## Two histories that look alike

A and B have settled 100 entries. C reports 110 of the same epoch, and does not hand the last ten over.

1. C computes wrongly, and those ten never were.
2. C is sound, and its link loses long replies. It has committed those ten with A, and A's disk has been put back to before them.

After a power cut, neither A nor B is sure of its disk, and both hear the same in the two cases. To leave C out is right in the first, and makes ten saved ticks anew in the second, after one old disk. So the wait stays for every start that follows a power cut.

That does not show that two recorders which are sure of their disks must wait, but to leave the third out there is a new rule of the audit, and we have not tried it. `status` says to stop one recorder's host at a time if an era does not open.

## The wrong opener

A recorder already refused a base that lacks settled entries which the same opening says it has. But it went on backing that opener, which tried again for ever. Now it leaves that opener's canvass and its requests for promises unanswered for a minute.
The opener finds no quorum and offers its turn to the next. That only loses messages, which the model check allows anywhere, so no rule of the audit has changed. `an_era_opens_beside_an_opener_that_always_gets_a_base_wrong` passes, and fails without this.
A base that is too long contradicts nothing that a recorder has, and looks like the false report above.
