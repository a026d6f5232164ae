# New: a resume latched every train again that had passed while the home was out of service

Found by model-run outside testing. 0.4.0 has it too.

## How it showed

The home's host was ended, and its driver ran on. The standby logged a train. Seconds later the run was stopped and all hosts were started. The home latched that train again.

## Cause

A driver holds a train until its own instance gives a receipt, which a standby gets by [asking the leader](w9-train-seen-only-by-standby.md). A new era gave the home the lead before it could ask.

## Fix

An instance that boots into the lead with trains that left over 2 s ago holds them back. Those that the standby holds too are in no log, and are latched. For any others the standby takes over, and is
asked as usual. So a train that only one driver saw is still latched.

We first did that only if the standby had led last. It passed in the simulator, and failed on real hosts: an era's own epoch passes for the home's, and a home that boots later sees no other. We then had only the home
wait, but a standby that has been out of service can win the race at a resume too.

Handing over at once would move the lead after every stop with a train in it. It would also replay the trains of a standby that had been out of service.

We took a standby that asks nothing new to have told all. Among many trains it never falls quiet, so a question about later trains counts too.

Outside testing then found that the fix caused a repeat of its own. A standby had been out of service, and only the home's driver saw a train during the stop. The home handed over, and the standby
replayed what the home had logged. A leader now drops its doubts when it is told of an old train that it has logged.

A train from the last 2 s before a boot was not doubted, since each quick restart would then wait for the other instance. [The log's times](w12-trains-latched-twice.md) cover most of those, but are no use to an instance
that has been down for minutes, or since before the leader's boot. So such a train is now doubted too if the other instance has logged that input's last train, or a change has just begun the log. To doubt all would keep a
restarted leader from telling its standby of a train that only it holds.

## What is left

An instance latches the trains that it doubts after 2.4 s if the other instance is not back, and at once if that has a gap.

## Cost

After a resume with a doubt, the instance that led last leads again. After any start with such trains, that driver's inputs wait for the other's word, or for 2.4 s if that is down.

## Test

`a_resume_repeats_no_train_from_an_instances_absence_and_loses_none` and the next two in `crates/testing/sim/tests/watches`, and `an_instance_that_was_away_does_not_repeat_a_train_at_a_quick_resume` and the next.
