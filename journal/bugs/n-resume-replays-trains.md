# New: a resume latched every train again that had passed while the home was out of service

Found by model-run outside testing. 0.4.0 has it too.

## How it showed

The home's host was ended, and its driver ran on. The standby logged a train. Seconds later the run was stopped and all hosts were started. The home latched that train again.

## Cause

A driver holds a train until its own instance gives a receipt, which a standby gets by [asking the leader](w9-train-seen-only-by-standby.md). A new era gave the home the lead before it could ask.

## Fix

A home that finds such trains at its boot, and that the standby has led, treats them like gaps. It holds them back until the standby has taken over, and then asks as usual. So a train that only the home's
driver saw is still latched.

We first went by who had last written the log. But an era's own epoch passes for the home's, so it also counts if the home has seen the standby's epoch at the recorders.

Doubting all trains at every boot would have moved the lead of each controller that had a train in the gap of a change.

## What is left

The home latches them after 2.4 s if the standby is not back, or has a gap. A home that boots only once the new era has begun cannot tell that the standby led.

## Cost

After such a resume the standby leads again. Without it, that driver's inputs stall for 2.4 s once.

## Test

`a_home_that_resumes_repeats_no_train_from_its_absence_and_loses_none` in `crates/testing/sim/tests/watches.rs`.
