# K93: `change` calls a sound history unfounded

Found by model-run outside testing of 0.5.0.

- **How it showed.** With one zone 60 ms further away, all five attempts said that a value was saved without its inputs.
- **Cause.** Zones tell their ends at different moments. A later group's replay ran across the ends of the groups behind it, and compared their streams too.
- **Fix.** A later group's replay compares only its own group's streams.
- **Test.** `a_change_at_several_ticks_is_made_although_one_zone_answers_later_than_the_other` in `lockstep/tests/service/walk.rs`, which puts one zone behind a slow proxy.
