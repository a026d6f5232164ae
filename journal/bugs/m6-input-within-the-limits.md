# M6: a model within the limits aborted `run`, or hung `check`

Found by model-run outside testing of 0.4.0.

| Model | Cause | Fix |
|---|---|---|
| An enum of 20,000 constructors, on 5,000 outputs | A column shares its enum in memory, but every stored list of columns has it once for each. No limit bounded the product. | That product has a limit of 16 MiB. |
| A million quotients of two variables that are reals of 590 digits | Long fractions were charged where the checker folds constants, but not where they are folded through variables and calls. | That pass is charged the same. |

Storing each enum once would remove the first cause, but changes the manifest, the catalogue and the volumes, for a model that no railway has.

Both limits hold only under today's rules. A stored model has been loaded before, and refusing it now would make its run unreadable.

## Cost

Such models are refused. The second refusal comes after the allowed work has been done, which took 15 s on a machine with a load of 190.

## Tests

`long_exact_arithmetic_through_variables_is_counted` and `an_enum_counts_once_for_each_signal_but_not_in_a_stored_model`, in `crates/model/lustre/tests/refusals.rs`.
