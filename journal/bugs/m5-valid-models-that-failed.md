# M5: a valid model panicked `change`, could not be backed up, or had its plan refused

Found by model-run outside testing of 0.4.0.

| Showed as | Cause | Fix |
|---|---|---|
| `change` panicked when a variable became an input. | The old variable's number was used as an input's. | Only old inputs are given as such. Our first fix let the new input hold the variable's last value, which the script refused: a stub's `true` is no sensor's reading. It starts at zero. |
| A model that includes itself ran, but could not be verified, replayed or backed up. | A stored model with one file was taken to have no `include`. | Any file that is not stored again has been read already. |
| The plan checker refused the planner's plan with `--triggers-per-tick 4`. | It took an interval in triggers for one in rows. | It divides, as the planner does. |

Tests: `crates/lockstep/tests/meanings.rs`.
