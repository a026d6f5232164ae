# A standby with no quorum kept deposing its leader

Model-run outside testing found it. A standby reached one recorder of three, and the leader's driver died. Every stream stalled for 6 s, where the leader should have substituted after 240 ms.

**Cause.** One recorder elected on its own echo. The other two lent it their suspicion, which rested on the standby's old note. The standby could not start, the home was elected again and outdone again, and the time-out doubled each time.

**Fix.** A recorder that still hears the leader shows its suspicion only once its own alert is answered. That covers a resignation too. The echo counts for as long as the suspicion lasts: at first it grew old like the elector's, and on slow disks two never overlapped. A second model read the change, and found no fault.

**Not chosen.** The report proposed that a standby echo only while two recorders alert it. A standby that hears all three and is heard by one would pass that, and every takeover could cost a trigger more.

**Cost.** A handover to a better instance waits for a second echo. A leader that is silent is replaced as quickly as before, and so may still be replaced once by such a standby.

**Test:** `a_leader_that_runs_gives_way_only_to_an_instance_that_reaches_two_recorders`, in `quorum`, with the cut each way and both.
