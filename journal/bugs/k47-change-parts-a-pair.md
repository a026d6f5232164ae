# K47: A change left one unit's lamps on two hosts

Found by model-run outside testing. After a change had taken the standbys away, a host's death left its Green on for good.

## Cause

The check of a change left out each mapped output that the host no longer had.

## Fix

Such an output now counts as another host's, so the change is refused. A host knows only its share of the plan, so on several hosts a dropped output is refused alike until its rows are gone. [The decision](../modbus-vouching.md) has the options.

## Test

`a_change_that_leaves_a_units_lamps_on_two_hosts_is_refused` in `crates/lockstep/tests/field/modbus`.
