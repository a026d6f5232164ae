# K77: a change is checked on a past state of the region that is ahead

Found by model-run outside testing of 0.5.0.

- **How it showed.** A sound change was refused for a route that had been cancelled, and an unsound one passed its dry run, with a prover's file in which a set route was free.
- **Cause.** The present was the whole model's state at the least tick.
- **Fix.** `change/present.rs` takes [each region at its own tick](../what-shares-a-tick.md#the-present), for the proof, the draft, the properties and the prover's file.
- **Test.** `a_dry_run_judges_the_present_state_of_the_station_that_is_ahead`, in `crates/lockstep/tests/service/far_apart.rs`.
- **Cost, and what is left.** Both machines replay the lead once more before the change, and `change` twice if properties have state. None of that is in the gap. The tick in a verdict and in the file's name is still the least. `--rehearse` still runs the ticks before the least.
