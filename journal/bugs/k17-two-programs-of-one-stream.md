# One of two programs with lamps of one stream died unnoticed

Found by reading, in [an earlier account](n-lacking-driver-unseen.md). The dead program's lamp was left to its time-out, while `status` said healthy and the standby had both programs.

- **Cause.** An instance counted the streams that had any driver, and not the lamps.
- **Fix.** It counts each stream once for each driver. The earlier account feared that a restarted driver would count twice, and move the lead. So drivers with the same wiring count as one.
  The digest that `status` and `switch` compare has each stream's count too.
- **Not taken.** An instance could remember the drivers that have died. One that restarts would forget them, and pass for the better.
- **Cost.** If only one host has a second program for a stream, that host now leads, and `status` is degraded. Drivers that name no place for any lamp cannot be told apart, and count as one.

Test: `the_death_of_one_of_two_programs_with_lamps_of_one_stream_causes_a_takeover`.
