# K62: A gateway could not be started before a move

Found by model-run outside testing. The guide asks for the new driver to run before the change. A gateway exited 2, so the move invented a train.

## Cause

A gateway refused any signal that its host did not have yet.

## Fix

On a host that has only a share of the model, a gateway none of whose signals is there waits until all are, and says for which. A host cannot tell such a name from a misspelt one, so a map that has some signals here is still refused at once.

A run on one machine knows all names and refuses an unknown one, since a misspelt name must be a quick error. A name that a change is about to bring looks the same, so only the user can tell them apart: `--ahead` makes the gateway wait there too.

## Test

`a_gateway_that_is_started_ahead_of_a_move_waits_for_its_input_and_then_reads_it` in `crates/lockstep/tests/field/modbus`.
`a_gateway_can_be_started_ahead_of_a_rename_on_one_machine` has the rename.
