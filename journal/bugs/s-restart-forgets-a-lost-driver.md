# A further restart made `upgrade --stop` forget a missing driver

Found by a model-run second reading of [the last fix](r-stop-passes-over-a-missing-driver.md).

- **How it showed.** A stop exited 1 for a missing driver. Another binary was installed, and the next stop exited 0 with that driver still missing.
- **Cause.** A host's note to its next process said only which signals had a driver just then.
- **Fix.** Until a stop has succeeded, the note keeps a signal that has lost its driver. It also keeps a doubt, as after 0.5.0, once a stop has asked about it. For that, the command asks a host only after its restart. What it had heard before was never used.
- **What we did not do.** The reading proposed to keep only what is known to be lost. That leaves the likeliest case open, since after 0.5.0 no lamp is known. Keeping every doubt would be simpler, but then the first stop after any boot would halt for each dead sensor and each unused lamp.
- **Tests.** `a_stop_fails_each_time_if_one_driver_of_several_has_not_come_back` for a loss, and `a_stop_passes_over_sensors_that_are_known_to_have_been_dead_and_over_no_others` for a doubt. Both now restart the hosts again. `a_stop_passes_over_sensors_that_were_dead_before_its_first_restart_of_their_host` holds the other side.
- **Cost.** One more request to each host, at the end of a stop.
- **What remains.** A reboot or a `change` ends the note. A driver that is missing from then until the next upgrade counts as one that was never there. The command still lists unread sensors at its end.

## A regression

At first the note kept a lost driver for good, and we took that for a fair cost. Model-run outside testing showed what it meant: a driver that was taken out of service after one upgrade halted the next stop after its first area, with a false cause.

A stop now tells each host of its success, which ends the memory. A rolling upgrade begins none. The outside testing had proposed to forget each signal whose driver has been seen again. But a driver of the same protocol outlives its host's restart, is seen, and may then be lost by `--restart-drivers`.

`a_stop_passes_over_a_driver_that_has_left_since_an_upgrade_succeeded` is the test. So the old test that dropped a driver after a stop had succeeded, and demanded exit 1 of the next, has not come back in that form.

## The same regression, with no restart

Model-run outside testing found that a stop still halted for a driver which left after the last stop had succeeded, if its area needed no restart. That halt made the next stop halt too.

- **Cause.** Only a restart renewed a host's note. So a stop that restarted nothing judged by the drivers from before an earlier upgrade, and then held on to that loss.
- **Fix.** A stop first gives its order to each host that needs no restart, which used to ignore it. Unless an earlier stop has yet to succeed, the host notes its drivers anew. A stop's success makes a note too, for a host that has had none since its boot. No message has changed.
- **A wrong guess.** We had meant to report nothing as lost from a success until the next restart. But `--restart-drivers` runs with no restart too, and a stop whose command lost a driver would have exited 0.
- **What we did not do.** The host could renew its note when it is first asked what is missing. If that request were lost, the next would come after the drivers' restart, and hide a loss. A lost order only leaves the host stricter.
- **Tests.** `a_stop_passes_over_a_driver_that_has_left_since_an_upgrade_succeeded` now also gives a stop that restarts nothing. Two tests demanded such a halt, and [were replaced](../replaced-tests/stops.md).
- **Cost.** One more request to each such host. A signal that a successful stop has named with `--unwired` halts no later stop.
