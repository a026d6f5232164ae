# New: a move lost a train that a slow host held

Found by running the tests at a load of 650. `so_does_one_that_a_standby_has_not_told_its_leader_of` missed its train in 1 of 11 runs. 0.4.0 lost all such trains.

## Cause

This is by reading, and we did not get the case again. `change` gives each host 2 s to say what it holds. If the standby's host took longer, the leader's "clear" stood alone.

## Fix

An input counts as holding a train if one of its two instances is on a host that is up and has not answered. That costs one substitute on each such input that moves.

## What is left

Also by reading, and with no test: a move to the standby's own host raises no gap there. A train that only the old home holds is then lost, if that host does not answer the mark in time, or the standby's does not get the last step.
To give the change up at such a silence should close that.

## Test

The one in `crates/tools/service/src/change/watches.rs` covers the verdict, and no slow host.
