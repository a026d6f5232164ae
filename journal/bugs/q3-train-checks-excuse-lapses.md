# Q3: the train checks of `chaos` excused any lapse of 60 ms

Known before, as part of K42. This is only half done.

A missed train was excused if any gateway lapsed between its arrival and the end of its spell, over a second later. That was needed while [a driver could take a held train with
it](w8-trains-lost-with-their-holder.md). It is now excused only if a gateway lapsed while the train was there, and so may never have read it.

An invented train is still excused by a lapse of 60 ms. An input fails after three reads that span 200 ms, so the device would have to record every such span, and we did not want to
change what a busy machine is allowed without time to try it. The simulator's tests of trains excuse nothing.

The check itself is tested by `no_train_is_missed_or_invented_and_two_gateways_never_fight`, on a doctored record.
