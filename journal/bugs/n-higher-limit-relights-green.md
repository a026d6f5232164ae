# New: a higher `--max-age-ms` lit a Green again that had fallen

Found by model-run outside testing. 0.4.0 has it too.

A run was stopped with its drivers running, its lamp fell, and a train came. It was resumed with a higher limit, and the last Green was on again for 300 ms. `lockstep field` printed its tick a second time.

A driver keeps its last value through a start, so that a quick change drops no lamp, and judged it by the new limit. That value now keeps the end that it had, or gets an earlier one. Dropping it only if it is too old
would not do, since a gateway puts a lamp out before then.

Test: `a_higher_age_limit_gives_no_more_time_to_the_value_that_a_lamp_already_shows`, in `crates/core/protocol/src/field/lamp.rs`.
