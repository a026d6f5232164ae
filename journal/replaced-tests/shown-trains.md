# The model check's excuse for a train that one sensor shows

After a misreading, the check took back every pulse that an alignment had owed, since a sensor that alone shows a train does so again after each of its silences. [Such a pulse now raises the total](../bugs/k9-slow-scans.md#the-repeats),
and may be a true train that no tally has. So the check takes it back only if the total then exceeds the trains that have reached a source. That is stricter about repeats.

The total could now rise without end, so a search stops at the third such repeat. The random histories do not.

`the_promises_hold_within_wider_bounds` is now one test for each of its eleven sets of bounds, in the module `wider`, with the same bounds.
