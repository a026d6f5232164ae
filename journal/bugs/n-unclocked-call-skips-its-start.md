# New: a call that lost its clock before it had run skipped its first tick

Found by model-run outside testing. 0.4.0 has it.

- **How it showed.** A lock `true -> ..` in a call that had never been active was free from K, once a `change` took the clock away. A count-down was expired.
- **Cause.** A `->` with no clock in the new model was taken to have run, whatever its clock in the old one.
- **Fix.** If either call has a clock, the old arrow's flag is carried. It costs nothing.

Test: `a_call_that_loses_its_clock_before_it_has_run_has_its_first_tick`.
