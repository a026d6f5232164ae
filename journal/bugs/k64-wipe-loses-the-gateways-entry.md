# K64: A gateway that outlived its host's data escaped the check of a change

Found by model-run outside testing. A change that held its lamps out was made.

## Cause

It left its needs in the data directory only once.

## Fix

It looks for its file four times a second, and makes it again.

## Test

The same as for [K61](k61-change-crowds-out-a-unit.md).
