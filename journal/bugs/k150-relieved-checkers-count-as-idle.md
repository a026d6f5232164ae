# K150: a paused supervisor at once raised an alarm that checks had failed for minutes

Found by model-run outside testing of 0.5.0. The supervisor of the checker's host was paused after a minute of running.

## Cause

The other two hosts' checkers stand by, and counted all that time as idle. Only the working checker's report hid that, by its lesser time.

## Fix

A checker that stands by takes over the time of the last round from the checker that relieves it. Counting each such look as a round would have been simpler, but would make a true alarm up to 25 s late.

## What is left

The report also had an alarm that sound hosts lack a volume. We did not see that in 130 s of the pause, on three hosts with 0.5.0. Volumes pass between hosts through their supervisors, so a volume that only the paused host has is truly out of reach.

## Test

`a_relieved_checker_is_only_as_idle_as_the_one_that_relieves_it`. `web/test/checks.test.js` pauses that supervisor after 62 s, and reads the page in a browser. It fails on 0.5.0.
