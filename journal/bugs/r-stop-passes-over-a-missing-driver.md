# `upgrade --stop` exited 0 with a driver missing

Found by a model that read [the fix for a dead sensor](q-dead-sensor-strands-a-stop.md).

**How it showed.** A stop that had exited 1 for a missing driver exited 0 when it was given again, or when it came from 0.5.0, if the host had another driver. A dead driver's lamp also counted for half the age limit,
and a driver of lamps alone was never missed without standbys.

**Cause.** Only the command remembered which drivers there had been, and only as counts. Without that memory it guessed: first that an unread sensor is a missing driver, then that it is not. Each guess was a bug.

**Fix.** The host states it, by name. A driver of a lamp holds a lock, which ends with it. The old process leaves the new one a digit for each signal, and the new one answers which signals have lost their drivers.
0.5.0 leaves nothing, but its drivers outlive it, and still hold the locks of their sensors when the new process looks. What is still unknown fails the command, if the deployment's files call for a driver and that instance leads.
The command's guesses, and its time-out for dead sensors, are gone.

| Option | Verdict |
|---|---|
| Fail on every unread sensor | One dead sensor fails every repeated command. |
| Go on to the later areas, and exit 1 at the end | A wrong command for the drivers would put out the lamps of every area. |
| Pulses for lamps without standbys too | Each would cost a write every 25 ms, and would still outlive its driver. |

At first an unused lamp halted the command between two areas, whose links then stayed down. Model-run outside testing found that. Lamps of which a host knows nothing are now checked after the last area, and a lost sensor still halts it at once.

**Cost.** After 0.5.0, a stream with a safe value and no lamp needs `--unwired`, and so does a sensor that died while its driver ran. A standby's missing lamps are only listed then, since standbys need not be wired.
A host with over 100,000 signals leaves no digits.

**Tests.** `a_stop_fails_each_time_if_one_driver_of_several_has_not_come_back`, `a_lamp_that_may_never_have_had_a_driver_fails_a_stop_only_after_the_last_area`, `a_stop_passes_over_sensors_that_are_known_to_have_been_dead_and_over_no_others`, and the first form of
`a_stop_that_is_given_again_restarts_the_drivers_and_succeeds_only_if_they_have_joined`.
