# `switch` handed a lead to a faulty host that was late to answer

Found by one failure of `a_host_that_computes_wrongly_twice_…`, on a machine with a load of 170. The cause was found by reading.

- **How it showed.** A `switch` that had to be refused "handed 1 controller to standbys". That standby was on the faulty host.
- **Cause.** A host that misses a survey has an empty record of faults there, and no cut link either. `switch` looks again and again for 5 s, and takes the first look that shows no hindrance. Its other question, whether the successor runs, has a longer limit. So one late answer passed every check.
- **Fix.** A successor whose host has not answered is unfit. That survey is first repeated with more patience, so that a far host is not refused. `upgrade` hands over by the same code.
- **Test.** `a_successor_whose_host_has_not_answered_is_not_taken_for_sound`. The test that failed is unchanged.
- **Cost.** A `switch` to a frozen host takes a few seconds longer to fail.
