# The model check's excuse for a train that one sensor shows

After a misreading, the check took back every pulse that an alignment had owed, since a sensor that alone shows a train does so again after each of its silences. [Such a pulse now raises the total](../bugs/k9-slow-scans.md#the-repeats),
and may be a true train that no tally has. So the check takes it back only if the total then exceeds the trains that have reached a source. That is stricter about repeats.

The total can now rise without end. For a while, a search dropped each state with a third such repeat, unchecked. It now checks that state, takes one repeat out of all its totals, and goes on from there.

`pulses_of_slow_scans` had come to scan for 1,000 ms in place of 400, because a new test's second train lasts until 700 ms. It is back at 400 ms for all other tests.

`the_promises_hold_within_wider_bounds` is now one test for each of its eleven sets of bounds, in the module `wider`, with the same bounds.
