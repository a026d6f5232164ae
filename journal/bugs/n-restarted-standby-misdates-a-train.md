# New: a restarted standby dated its question too early, and its train was lost

Model-run outside testing found it in the fix by which a standby dates its questions on the leader's clock, in 22 of 24 rounds.

A new boot's only reading of that clock is the leader's standing note, which may be a second old. If the standby was then paused, the leader went by that date, and took the train for one that it had logged 400 ms before.

A question now has a date only once two readings have come equally fast. Until then the leader's guess is never too early, so in a boot's first two seconds a train may be repeated on slow disks, but is not lost.

Outside testing of that still lost it in 8 of 8 rounds, with pauses of 300 ms. A repeat that came in time and had no date was dated at the leader's last answer. It now takes the guess too.

Test: `a_standby_that_has_just_restarted_does_not_take_a_train_for_a_logged_one`, in `sim/tests/watches/dates.rs`.
