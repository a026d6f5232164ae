# A lamp program that had died or hung passed for a driver

Found by model-run outside testing. It showed in three ways.

| What happened | Cause | Fix |
|---|---|---|
| Beside a standby, `field` ran on after its reader's death, and `status` was healthy. | It learnt of a closed stdout only at a write, and wrote nothing. | It always polls stdout. |
| A leader whose lamp program hung kept the lead for 14 s. | The pulse went on while the pipe had room. | The pulse is withheld once the reader has taken nothing for half of the age limit. |
| A listener with a full pipe lengthened a change's gap to 600 ms. | It joined a new start only when it sampled, and the host waited for it. | It joins while it is held up too. |

A listener that is paused still makes its host wait.

Tests: `a_driver_beside_a_standby_fails_when_its_reader_dies_and_counts_as_absent_while_that_hangs` and `a_listener_whose_pipe_is_full_keeps_no_change_waiting`.
