# A standby that was frozen before its start understated ages

We found this by reading, and then in the simulator. It is fixed. We did not try the release, whose rows had no ages through a takeover.

Neighbours date rows for a standby by the clock in its invitation. If its machine then froze together with its clock, those rows seemed younger by the length of the freeze. A leader notices a freeze by the recorders' clocks,
but a standby began that watch only at its start. Of 800 seeds with a freeze around a takeover, 16 had an age that was too low. All 16 followed a resignation, where the start comes several triggers after the invitation.
The older test froze a random node after a death, and so missed it.

The watch now begins with the first invitation, and an alert has its recorder's present clock. A short freeze is added to ages as a slip, and a long freeze gives the standby's clock a new zero.

The test is `a_freeze_of_a_standby_that_has_invited_its_neighbours_makes_no_age_too_low`, which passed with 1,500 seeds.
