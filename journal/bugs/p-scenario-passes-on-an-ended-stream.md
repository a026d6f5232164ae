# A scenario passed although its stream had ended

Model-run outside testing found it, with the script `scenario_passes_on_an_ended_stream`. An output divided by zero between two expectations. `test` confirmed its later values, where `run` ends that stream for good.

**Cause.** `test` looked only at the signals that a scenario names, and only in their rows.

**Fix.** It watches every output at every tick. The first undefined value fails the scenario, and keeps that output's links down.

**Test:** `an_output_that_is_undefined_between_rows_fails_its_scenario` in `lockstep/tests/scenarios.rs`.
