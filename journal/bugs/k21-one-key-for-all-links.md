# K21: a stolen host could forge any link, even after `replace`

The manual of 0.5.0 stated this as a limit, and model-run review ranked it as a bug.

## Cause

All linkers of a railway had one key, and nothing else said who had sent a cell.

## Fix

Cells are encrypted for one pair of hosts, under keys that the hosts' certificates vouch for. Signed notices of replacements and retirements pass between areas. [The decision](../who-speaks-for-an-area.md) has the options and the cost.

## What is left

A present host of an area can speak for any output of that area, and pass values on within it. An area whose plan is of 0.5.0 keeps the first incarnation that it hears of, until its next change.

## Tests

`another_area_stops_hearing_a_host_that_has_been_replaced_or_retired`, and `a_host_cannot_pass_for_one_of_another_area_nor_use_anothers_card`
