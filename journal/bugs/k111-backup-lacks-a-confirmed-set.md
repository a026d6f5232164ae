# K111: `backup` and `export` exited 0 without a confirmed `set`

Found by model-run outside testing.

## How it showed

The recorders were cut off from each other, and then from the controller. All three answered the client. `backup`, `export` and `status` lacked the last one or two ticks that a driver and a `set` had been given.

## Cause

Controllers and drivers go by two receipts, and readers by what two recorders know to be committed. With two answers the count was bounded by what they had stored, but with three that bound was dropped.

## Fix

There is one rule for any number of answers: the bound is the second highest of what each may have stored. One liar can therefore not hold a reader up.

It costs availability. While recorders cannot learn of their commits, these readers fail after 5 s, and `status` has no count. A healthy `status` now often asks the recorders twice. Its 400 ms would then have run out for a distant client, so that limit now says when the last question begins.

## Test

`a_count_is_not_sure_while_two_of_three_may_have_stored_more` in `crates/host/recorder/src/agreement/counts.rs`, and the two `lone_ticks_last` tests in `crates/lockstep/tests/cluster/counts.rs`, which [had demanded the bug](../replaced-tests/lone-ticks.md).
