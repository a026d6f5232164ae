# Unrelated inputs that no driver had named stalled together

Found by model-run outside testing.

- **Cause.** They shared the seat that stands for no driver, which was latched like one driver's scan.
- **Fix.** Each such variable waits only for its own parts and its flag. Those that are ready still share one entry of the log.

Test: `unrelated_inputs_that_no_driver_has_named_do_not_wait_for_each_other`.
