# A driver that succeeds another repeats the trains in its pipe

Found by model-run outside testing. 0.5.0 has it too.

- **How it shows.** A new program writes scans while the old driver still runs, and its `lockstep field` starts late or is paused. Three trains are latched, the old driver is ended, and all three are latched again.
- **Cause.** The successor goes on with the old driver's watch, and adds the trains of its backlog.
- **Why it stayed open in 0.6.0.** A line in a pipe has only a time before which it cannot have been written. The same backlog is left if the trains passed after the old driver had ended, as in an ordinary restart on a fifo, and then nobody else has counted them.
  Passing over such a backlog was [built for moves](s-paused-new-driver-repeats-trains.md#that-fix-lost-trains), and lost trains. Only a time in each line would tell the two apart.
- **Fix.** [Each line has its time](../timed-scans.md).
- **Test.** `a_successor_latches_just_those_trains_of_its_backlog_that_its_predecessor_has_not`.
