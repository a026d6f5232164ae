# An order to restart whose connection broke was never sent again

Found by model-run outside testing.

- **How it showed.** `upgrade --stop` waited out its time-out, and exited 1.
- **Cause.** A broken connection counted as success, since the host may end before its answer is out.
- **Fix.** It counts as a failure, so the order is repeated unless a survey shows the new build.
- **Test.** `an_order_whose_connection_breaks_is_sent_again`.
