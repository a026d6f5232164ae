# A leader with no driver latched safe values although its standby's driver was sound

Found by model-run outside testing during the fixes, in two forms.

## How it showed

| Case | Ticks of "occupied" on a clear track |
|---|---|
| The home's driver was dead, and the standby led. Two recorders restarted, and the new era gave the home the lead. | 1 to 4 |
| Every fsync took 90 ms, and the leader's driver died. | 10 to 14 |

## Cause

The leader gave a takeover a fixed 12 triggers, counted from the loss of its reading. In the first case those had long passed when it began to lead. In the second, the election took 0.6 s.

## Fix

A leader now holds a substitute back for as long as its standby's note says that it would do better, which is the recorders' own test for an election. The wait begins anew with each
lead, and ends after 120 triggers. A new leader gives that note 3 triggers to arrive. [The wait for a gap](w8-trains-lost-with-their-holder.md) became part of this.

Only an instance that stands by makes that claim. Otherwise a standby with no driver would wait for the dead leader that it has just replaced.

Letting an era keep the standby in the lead would have fixed one case, and changed the protocol. Scaling the wait by the measured commit time would miss a disk that has only just become slow, and
the election's back-off.

## Cost

The recorders keep a dead standby's last note. So if the leader's driver fails after that, its inputs stall for 2.6 s, and not 240 ms, before their safe values come. A standby with no driver
latches its first substitute 60 ms later.

## Tests

`a_new_era_substitutes_nothing_although_it_gives_the_lead_to_a_home_with_no_driver` and `a_leader_waits_for_a_takeover_that_slow_disks_hold_up_but_not_for_ever`, in
`crates/testing/sim/tests/watches`. The test between them is a third find, a standby's train that a rebooted home let it forget. The gap that such a home raises had fixed that already.
