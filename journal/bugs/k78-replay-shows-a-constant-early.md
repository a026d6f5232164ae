# K78: `replay` shows a constant before its change

Found by model-run outside testing of 0.5.0.

- **How it showed.** A speed limit that was lowered from 80 to 40 showed as 40 for ticks at which its station had still run the old model.
- **Cause.** A variable that is made of constants joins no region, so it got the edition's least tick.
- **Fix.** Such a variable has the ticks of the regions that read it. Where some of those run the old model and some the new, it has a value only if the two models agree.
- **Test.** `replay_changes_a_constant_at_the_tick_of_the_regions_that_read_it`, in `crates/lockstep/tests/service/far_apart.rs`.
- **Cost, and what is left.** A constant that is itself a stream keeps its own column's tick, so that `replay` agrees with `export`. To join it to its readers would make all stations that read it one region.
