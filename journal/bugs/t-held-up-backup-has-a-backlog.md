# A backup that was held up restored a railway that ran on old readings

Found by model-run outside testing. 0.5.0 has it too.

- **How it showed.** Backups of a running railway were suspended for 12 s at random moments. 10 of 109 exited 0 with that much more of their inputs than of their streams. Restored, the railway latched those readings again at 50 Hz, and showed Green in front of a train for all 16 s that it was watched. Network blips of 3 to 5 s did the same to 2 of 116. It is K112's outcome with no salvage.
- **Cause.** A backup asked where the streams end, and later took all inputs that the recorders had by then, so that every value would have its inputs. Nothing bounded the time between the two. Zones that answer at different times leave the same gap.
- **Fix.** An input now ends at most 25 ticks after its confirmed end, or later by as many ticks as a stream then lacks its inputs for. The cut is the salvage's, now in `cutting.rs`, so it parts no pulse from its end. And the ends are asked for again if the answers took over 500 ms, with twice the time at each try.
- **What failed.** At first each retry allowed 25 ticks more. With one zone 2 s away, the patience of 30 s ended first, and a sound history was refused. A last try with no cut then gave a lead of 825 ticks, where the old code had given 202.
- **What we did not choose.** Asking again until nothing has moved by 25 ticks needs no cut, but never ends for hosts that are 200 ms away. Cutting at the restore would mend old backups too, but a long path gives a lawful lead of any length, with confirmed commands in it.
- **Test.** `a_backup_that_is_held_up_has_no_backlog_of_readings_beyond_its_streams` failed 4 of 4 without the fix. With it, the script's longest lead was 4 ticks. No test delays one zone alone.
- **Cost.** Hosts that are far away are asked once or twice more.

## What is left

A zone whose answers are always slower than another's gives ends that are that far apart. With delays of 0.7 to 2 s, the restored railway showed Green over a train for 1 to 2.5 s. Ends that meet in ticks, and not in time, might mend that. We have not tried it.

A restore now refuses such a backlog, whichever release made it, until it is told to [cut it or replay it](../declared-meanings.md#a-restores-backlog).
