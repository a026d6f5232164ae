# K160: a repeated `upgrade --stop` restarted no driver

Found by model-run outside testing of 0.5.0.

- **How it showed.** After a failed command for the drivers, or Ctrl-C, the same command exited 0 with every lamp out.
- **Cause.** With `--stop` the drivers come after the hosts, and the only memory of progress was which build a host runs. Two instances with no driver also counted as fully redundant.
- **Fix.** `--stop` always runs the command for every host. It then waits until each instance has the drivers that it had at the first survey. Where no such survey exists, a host that shows no sign of any driver halts it.
- **Test.** `a_stop_that_is_given_again_restarts_the_drivers_and_succeeds_only_if_they_have_joined`, `a_stop_that_is_killed_or_fails_at_any_step_restarts_every_driver_when_given_again` and `a_stop_halts_if_a_driver_does_not_come_back`.
- **Cost.** A repeated command restarts the drivers of areas that were done, so their lamps fall once more. The survey was not enough, and [each host now remembers its drivers](r-stop-passes-over-a-missing-driver.md).
