# No fix is possible: a machine that is frozen with its clock understates an age, or latches a command late

This is K10 and K11, from [a trial of the gate](n-driver-hides-a-freeze.md) and [the design of commands](../commands-now-or-never.md). No change was tried, for this reason.

Take any check that a machine makes before it lights a lamp or latches a command. Freeze it with its clock just after that check. It wakes in the state of a machine that never stopped, and does what that machine must do.
So no rule on that machine closes either bug.

- **Ages.** Adding each receipt's round trip to the age would cover a freeze before the receipt, at the cost of a commit in every age. A freeze after the receipt would still go unseen. The lamp's own time-out covers both.
- **Commands.** The recorders could refuse an entry after a time on their own clocks. But one recorder may have taken it in time, and the next start may then adopt it however much later. From outside, that is the same as a late latch.
  The client has been told "in doubt" in both.

A second model checked that argument, and tried the strongest rule that it could think of: latch a command only after a round trip to two recorders that began once the offer was seen. A freeze between that answer and the latch defeats it.
The outcome is also no new one. A leader that is only paused, just after it has latched in time, commits the same value at the same tick just as late, and that is allowed.
