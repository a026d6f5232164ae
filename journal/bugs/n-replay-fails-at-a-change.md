# New: `replay` over an earlier change failed part-way at the next one

Found by model-run outside testing. 0.4.0 has it too, and our fix of A9 missed it.

`replay` asked the recorders for their counts and heads again at each model. Once a megabyte was printed it could not begin again, and those recorders had gone with their plan.

It now asks once, before its first row, and so ends at the ticks that were saved by then, as `export` does. To make every model's tracks beforehand would take memory by the square of the changes.

Test: `a_replay_that_is_still_printing_an_earlier_models_ticks_outlasts_a_change`, in `lockstep/tests/cluster/readers.rs`.
