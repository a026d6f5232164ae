# `prune` named the tick of the last change as the first

Found by model-run outside testing of 0.5.0. The line came from the present plan's columns alone. It now comes from the prune, the floor and what earlier prunes have taken.

Test: `a_prune_after_a_change_names_the_first_tick_that_is_left`.
