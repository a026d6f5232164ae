# New: a takeover just after a stall of two recorders latched a train twice

Model-run outside testing saw it in 3 of 33 rounds, with two recorders stalled and the leader then killed. That script is gone, so we rebuilt the case in the simulator. 0.4.0 repeated all such trains.

## How it showed

In 600 simulated rounds with one train in the stall, none was repeated. With an earlier train on another input, 42 of 200 were. Each had a stall of over 2.9 s, and a kill 29 to 116 ms after it.

## Cause

A standby kept its reading of the clock while its question was open, so the first reading after the stall was seconds late. The leader's echo was over 4 s old by then, and gave way to it. So [the log's time](w12-trains-latched-twice.md) of the train was
seconds too early on the standby's clock.

Our suspect had been `log_train`, which left a time out when the log had little room. 200 of those 600 rounds had 512 inputs, and did not show that. But it could happen, and a time also went into the entry after its tick's.

## Fix

An old echo gives way only to a quicker one, or to the second of two in a row that are about as quick. Most questions now [have a date](n-slow-disks-repeat-trains.md) in place of the reading.

A time that finds no room is logged later, and always before the input's next other value. It shares its tick's entry where that has room.

## Cost

A controller that has answered an alarm with a substitute makes up that driver's further ticks a trigger later.

## Test

`a_takeover_just_after_a_stall_of_two_recorders_repeats_no_train_from_it`, in `crates/testing/sim/tests/watches/dates.rs`, failed without the first fix.
