# New: a move lost a train that a slow host held

Found by running the tests at a load of 650. `a_train_that_a_standby_has_not_told_its_leader_of_moves_with_its_controller` missed its train in 1 of 11 runs. 0.4.0 lost all such trains.

## Cause

This is by reading, and we did not get the case again. `change` gives each host 2 s to say what it holds. If the standby's host took longer, the leader's "clear" stood alone.

## Fix

An input counts as holding a train if one of its two instances is on a host that is up and has not answered. That costs one substitute on each such input that moves.

## A move to the standby's host

That raises no gap there. A train that only the old home held was lost if that host did not answer the mark in time, or the standby's did not get the last step. We found it by reading, and showed both with a paused supervisor.

`change` now gives the attempt up, and tries again, if either host of an input that leaves one of its two misses any step. A host that has died is left out of the next attempt. The cost is that attempt, and 2 s of the first one's hold.

## What is left

A host that is silent for 4 s before it has staged the plan passes for dead, and so does any train that only it holds. To wait for it would keep a dead host from being retired. To take it for holding one would invent a train on each of its inputs whenever one is.

## Tests

`crates/lockstep/tests/field/slow_moves.rs`. Its first two failed before, and `a_logged_train_moves_from_a_host_that_is_silent_from_before_the_change` is expected to fail. The one in `crates/tools/service/src/change/watches.rs` covers the verdict.
The first fix alone invented a train on each input, which `a_standbys_host_that_is_paused_as_the_standby_leaves_it_invents_no_train` in `moves.rs` showed. A host that dies [still does](n-retry-forgets-a-silent-host.md).

## Since then

[Counting trains](../counted-trains.md) closed this wherever a leader has heard of the train, since it is logged even in a stall. A train that a silent host has told nobody of is a stated limit. With no other driver, the move has a break. No test of it is expected to fail any more.
